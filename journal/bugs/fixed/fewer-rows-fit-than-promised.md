# With the default bounds, far fewer rows fit than the manual of 0.3.0 promised

- Rank: 3
- State: fixed
- Found by: the model that was fixing `freshest`
- Promises: K10
- Test: `OldFleets.HoldTheRowsThatTheThirdReleasePromised` in tests/sim/old_fleets_test.cpp, and `Channels.ARowsPagesCountTowardsWhatAWorkerMaps` in tests/sim/frugal_test.cpp
- Cost: From about 3,000 workers, one that reads nearly all rows and all tables unmaps the view now and then, which slows its queries. The agent has up to 7 MiB less for its other buffers

## How it showed

The manual said 730 different rows at 4,000 workers, and 200 at 8,000. Measuring the cost of [a fix](../../rules/a-lesser-winner-needs-proof.md) showed that 0.3.0 had 536 and 3. There are now 479 and 3.

## Cause

The rows get what the memory plan has left of a worker's 32 MiB. At 4,000 workers the view's tables take 7 MiB, the mailbox 11, the process 6 and room for the fleet to grow 2. That leaves about 5 MiB, and 730 rows need 6.7.
At 8,000 the tables take 14 MiB, the send buffer is already below its modest size, and the agent is at its bound too. 200 rows would need 3.6 MiB in each.

## Fix

The guess was that the rows must take memory from the send buffer, or that only higher bounds would do. But only the agent needs all of them resident. A worker could already map its tables a part at a time, and the arena is now under the same limit. So the arena gets a quarter of `worker_memory`, as far as the agent has room, and no worker maps more than before. Limiting the tables alone would have slowed every `silent`.

At 8,000 the agent is short too, so its landmarks [keep fewer highs](old-fleet-file-refused.md).

| Workers, 8 on a machine | Different rows before | Now |
|---|---|---|
| 4,000 | 479 | 766 |
| 8,000 | 3 | 353 |

These are the plan's figures. No send buffer is smaller. The first test failed before, and now also leaves out the eighth that the highs take.
