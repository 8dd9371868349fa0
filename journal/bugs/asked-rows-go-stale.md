# The rows of a starved machine are over 1 s old although only 48 rows are asked about

- Rank: 3
- State: open
- Found by: an independent tester (a model), known
- Promises: K12
- Test: tests/bugs/asked-rows-go-stale.sh, expected to fail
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

Not tried: sending the rows that are asked about ahead of each bulletin, so that a machine is never heard without them. That would make a starved machine unheard sooner, and would not help the rows of one that is unheard.
