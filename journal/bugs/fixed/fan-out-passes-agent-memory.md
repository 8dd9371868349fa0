# Large messages to many machines took an agent to twice its `agent_memory`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: B5, R2
- Test: `SharedPools.LargeMessagesToManyMachinesStayWithinTheBound` in tests/sim/shared_pools_test.cpp
- Cost: a lane allocates again for each large record while spare buffers take over half of the pool

## How it showed

One worker sent 1 MiB messages to 39 machines in turn. Its agent reached 116 MiB with a bound of 56.

## Cause

Only unacknowledged bytes were counted, while each lane kept up to three buffers of a record's size. And a lane with any room at all took a whole record.

## Fix

`StreamMemory` counts a chunk at its capacity, and limits what all lanes keep spare to half of the pool. A record over 64 KiB must fit, and sessions take turns at that. The simulator's own check of the bound fails the test on the old code: no seed had both large messages and many machines. The test failed before the fix. The script failed before, and holds now: 31 MiB.
