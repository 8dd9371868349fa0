# The table of open requests takes a worker past a small `worker_memory`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), bounds and bad input
- Promises: Y1
- Test: `LongWaits.AFullTableOfRequestsIsSmallAndKeepsEveryResult` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

65,000 open requests took 8.3 MiB, under a `worker_memory` of 10.

## Cause

Each was a node of a map, with room for a whole result.

## Fix

Each is 24 bytes in its server's array, so a full table fits in the allowance for the process.
