# Queues never spill to a file system that gives no size

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `DiskRoom.IsBoundlessWhereNoSizeIsKnown` in tests/runtime/log_files_test.cpp
- Cost: none

## How it showed

On a file system that gives no size, nothing was spilled and sends stopped, while logs worked.

## The cause

Spills and logs each had their own check of free space, and only one allowed for that.

## The fix

Both ask `DiskRoom`.
