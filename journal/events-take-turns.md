# Events take turns

## The problem

With 8,000 ids and 64 workers a machine, differences and merges took 5.6 of the agent's 30 µs a message, and 9% of messages lost exactness. All of an interval's news spread at once. Every message of that burst made several passes over whole rows,
and [longer intervals](bases-and-resolution.md#not-built) alone would have left each burst as high.

## The design

Each block of 64 ids begins its intervals at its own phase. A row keeps masks of how each block differs from the highest base, so coding it and merging another visit only the blocks that differ. A base takes each block once its news has spread.

A trial had coded a row as a watermark in the order of turns. Entries for each block, with runs, do the same for steady workers and need no second form for ticks and restarts.

## What each change gains

`hearsay-lone-agent`, old and new side by side on one loaded host, one run each. Every message was exact in both, since the script has no feedback.

| Machines x workers | Resolution, ms | µs a message | Of them in `knowledge` and `residents` | Bytes of a difference |
|---|---|---|---|---|
| 500 x 8 | 400 | 12.7 to 13.3 | 1.6 to 1.8 | 28 to 39 |
| 1,000 x 8 | 400 | 19.0 to 17.3 | 2.6 to 2.4 | 57 to 82 |
| The same, 0.3% restarting each second | 400 | 18.8 to 18.1 | 2.7 to 2.5 | 77 to 94 |
| The same, each ticking once a second | 400 to 1,600 | 21.3 to 21.3 | 5.4 to 5.5 | 190 to 183 |
| 125 x 64 | 400 to 1,600 | 27.5 to 21.7 | 8.0 to 4.7 | 177 to 64 |
| 5,000 x 8, against an earlier run | 400 to 1,600 | | `knowledge` alone: 4.4 to 1.6 | 299 to 102 |

So **turns and blocks by themselves gain no mean CPU at these sizes, and cost 40% more bytes**: each entry has a byte of its own, and a listed cell takes a byte where the old gap code took five to eight bits.
They remove the bursts. The mean gain is from the longer intervals.

## Wrong guesses

- **That the budget could stay at 48 bytes.** In `whole_job`, 1,600 workers at 250 messages a second then went from 200 ms to 400, and at 30 a second from 400 to 800. At 80, 500 x 8 stayed at 200 ms, with 70 bytes a difference. It is now 60, so a fleet that was near the old limit, as the first of those was, may still double once more.
- **That twice the budget was reason enough to pass 400 ms.** 1,000 x 8 with restarts went to 800 ms, though it was exact. The step past 400 now waits until differences take two thirds of what exactness allows.
- **That 1.6 s would help a fleet that ticks.** Ticks keep no turn, so every block always differs. Such a fleet gets coarser events and the same cost.

## Afterwards

Single runs on the same host, at different times.

| Change | Gain |
|---|---|
| The usual entry is coded without branches | `knowledge` from 1.35 to 1.14 µs at 1,000 x 8, and from 1.6 to 1.3 at 5,000 x 8. That is near the noise, and other workers' rows changed with it |
| A lazy acknowledgement waits 1 ms for each 8 machines | From 2.29 to 1.91 segments a message at 5,000 machines. Nothing up to 800 |
| Rows stay exact while starts spread in half of their blocks, not a quarter | Not shown alone. With the quarter, 91% were exact on 125 real machines under churn. With the half, 100% among scripted ones at 0.8% restarts a second |

With life as beats and claims with clerks too, side by side: 125 x 64 takes 22.9 µs where it took 32.6, and 5,000 machines take 20.7 against 11.3 for 500.
Of that difference, `residents` has 2.7 µs, mostly for folding and unfolding contacts, and `sessions` 1.9, mostly cache misses. The scan of all sessions in each turn is about 0.2, so no timing wheel was built.
