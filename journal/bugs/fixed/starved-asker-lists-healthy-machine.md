# A machine that is short of CPU can list a healthy machine's workers as `machine_unheard`, without doubting its answer

- Rank: 1
- State: fixed
- Found by: the project's own runs on real machines
- Promises: the causes of silence; a fault holds up only its own channels
- Test: `OnEvidence.AnAskerThatLacksARollDoesNotListItsMachine`, and the simulator's `no evidence`
- Cost: an asker in trouble gets `awaited` instead

## How it showed

In [two recorded runs](../../recorded-runs.md#on-500-again-with-ticks-and-without) of 08c64f8c, all 500 machines asked about four workers of one machine. That one lost under 0.2 core at those times, and its workers ran throughout.
These listed them, while only workers were being hurt. No other machine did in the answers that were kept.

| Run | Asker | Cores stolen from it, of two | Idle | Answers of `silent`, of four workers each | Changes from a watch |
|---|---|---|---|---|---|
| With ticks | 84 | 0.9 | 0.09 | 1 | 32 |
| | 306 | 0.1 | 0.29 | 2 | 0 |
| Without | 0 | 1.0 | 0.07 | 1 | 32 |
| | 84 | 0.5 | 0.13 | 2 | 64 |
| | 330 | 0.4 | 0.16 | 1 | 0 |
| | 443 | 1.1 | 0.07 | 3 | 32 |

Each of those askers was also behind with its messages. The answers were `reliable_in_view`. A record does not say whether they were `reliable`, but they probably were, since that needs only a running agent that hears most machines.

The cause was always `machine_unheard`, which blames no worker, and says only that no word has come in time. So it was first ranked 3.
But the manual puts it down to the worker's machine being down, cut off or starved, and here it was the asker's. A supervisor that fails over on it would replace a running worker, which promise 9 allows for.

## Cause

By reading, an agent doubts itself while its own beat is 250 ms overdue, and after a gap in its listening. One that keeps taking turns, while reports reach it late, may have neither.
A starved relay on the way would look the same in a record, but then askers with CPU to spare should have listed the workers too.

The other 499 machines' workers were not watched, so a starved asker probably lists some machine far more often than the table shows.

## Fix

[The rule of evidence](../../evidence.md): past a machine's last word only its neighbours can speak for it. They hear it, so the answer is `awaited`, and a watch is told nothing.

An independent tester (a model) staged it with a quota of 1% on one agent of 27. Reliability was judged at the agent's tick, by the median machine and a fixed 700 ms, and listing at the question, by each machine. The simulator missed it, since it excused every listing for 5 s after any agent was starved.
