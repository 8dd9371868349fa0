# The rows of a starved machine are over 1 s old although only 48 rows are asked about

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), known
- Promises: K12
- Test: none. It did not show when it was staged. `UnheardEntries.TheAgeOfAStarvedMachinesRowIsTrue` checks the ages
- Cost: none

## How it showed

With one agent held to 2% of a core, 4% of the answers about its rows were over 1 s old, and up to 9 s. The ages were honest.

## Cause

The script's agent has 63 busy workers and 2 ms of CPU in every 100. In a traced run its machine was heard only three times in 19 s, and the old answers were those of the moments just after a bulletin. The rows were no older than the agent's last word on them, and it cannot answer a pull sooner than it gets a turn.

At 5% of a core the machine stayed heard, and 14 of 18,048 answers were over 1 s old, by up to 0.3 s. There the likely cause is that a machine which has refused a pull is asked only at 750 ms, while its turns are up to 0.4 s apart.

## Fix

The guess was that the agents' own rationing is to blame. So a trial build took all of it away: it pulled at the usual age from a machine that had refused, went on asking one that was unheard, and answered every pull. One run each, on a loaded host:

| The agent's share of a core | Answers over 1 s old, as it is | In the trial |
|---|---|---|
| 2% | 4.7%, up to 18 s | 2.9%, up to 4.6 s |
| 3.5% | 0.3%, up to 2.4 s | 0.3%, up to 1.9 s |

So that is not the cause, and the trial was dropped, since it takes CPU from messages. On a quieter host, no answer was over 0.7 s old at 5% or at 10%.

A second trial sent, after each stall and ahead of the next bulletin, every row that had been pulled in the last 30 s. Two runs each at 2%, side by side on a loaded host:

| | Answers over 1 s old | The oldest |
|---|---|---|
| As it is | 1.5% and 2.5% | 6.2 s and 15.2 s |
| In the trial | 0.5% and 0.7% | 1.8 s and 1.1 s |

That helps, but the script still fails. It was dropped, since it sends whole rows to every machine, outside their budget, from the agent that can least afford it. Nor can it help while that machine is unheard: no row is fresher than its agent's last turn.

## The limit

No protocol gets a row out of an agent that does not run, so the manual now gives the second as a target, and the age as the promise. That was checked on real processes, with 1,008 workers and one agent on 2% of a core. Of 4,848 answers, 197 had an age over 1 s, and none lacked an event that was older than its age.

## Staged

A model ran the earlier script again, with the agent stopped for 98 ms in every 100 in place of the CPU quota, and it did not show. No age was over 0.82 s.
