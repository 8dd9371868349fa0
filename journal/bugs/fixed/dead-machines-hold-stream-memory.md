# Large messages for dead machines used up the stream memory, and stalled healthy channels for 2.4 s

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: O1, O17
- Test: `SharedPools.LargeMessagesForDeadMachinesHoldUpNoOthers` in tests/sim/shared_pools_test.cpp
- Cost: a session with no route starts again at once if others need its memory

## How it showed

Seven machines that were being sent 1 MiB messages were paused. Messages of 16 KB to a healthy machine waited up to 2.4 s.

## Cause

A lane with any room took a whole record, so seven of them took all of the pool, until their sessions were abandoned.

## Fix

[A lost machine holds nothing](../../rules/a-lost-machine-holds-nothing.md). The test failed before the fix. The script failed before, and holds now.
