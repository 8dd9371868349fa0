# Gaps could take the room on a disk that is kept for the incarnation record

- Rank: 3
- State: fixed
- Found by: a reviewer (a model), by reading
- Promises: B5
- Test: `SpillFiles.LeaveRoomForTheIncarnationRecord` in tests/runtime/spill_files_test.cpp
- Cost: none, since gaps [no longer go to disk](../../tables-of-outcomes.md)

## How it showed

Only in that test: a write of gaps succeeded however little was free. It was not staged on a real full disk.

## Cause

Letters leave 64 MiB free, so that a start can still be recorded. Since [a full disk purged live messages](full-disk-purges-live-messages.md), gaps had to leave nothing.

## Fix

They leave 1 MiB. By the time that a queue's gaps would cause a purge, its reader has passed about 15 MB of letters.
