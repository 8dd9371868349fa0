# Senders behind a narrow link stopped large messages between two near machines

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: O1, O5, O9
- Test: `SharedPools.LargeMessagesFromSlowMachinesHoldUpNoOthers` in tests/sim/shared_pools_test.cpp
- Cost: slow machines have one largest record less of the pool, and one that turns slow may lose 200 ms of a transfer

## How it showed

Seven workers behind 10 Mbit/s sent 1 MiB messages to a machine. Messages of 200 KB from a near one fell from 50 a second to one in 2 or 3 s.

## Cause

Memory for a whole record was granted in turn, and never taken back. Turns were counted in records, whatever time they took.

## Fix

[A lost machine holds nothing](../../rules/a-lost-machine-holds-nothing.md). Even the least pool has room for two records, so this needs no caveat. The test failed before the fix. The script failed before, and holds now: the longest wait is 14 ms.

The room that is kept lies idle while only slow machines send. In a few runs by a tester, 39 MB from twelve narrow senders took 29 s instead of 9.6, and a fan-out to 14 machines at 42 Mbit/s ran at 50 MB/s instead of 69. A higher `agent_memory` makes that room a smaller part.
