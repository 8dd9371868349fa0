# On a full disk, past 115,000 gaps, the agent purged queued messages that never expire

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: M12
- Test: `KeptFates.CostNoMessageOnAFullDisk` in tests/sim/kept_fates_test.cpp
- Cost: none

## How it showed

Of 400,000 queued messages every other had expired, and the disk then filled. 85,016 live ones were purged.

## Cause

The archive could not write, although the reader had passed 64 bytes of spill for each byte of it. Those were given back only every 32 MiB, and the archive also had to leave 64 MiB free.

## Fix

When a write of the archive fails, the queue gives back what has been read, and the write is tried again at once. The archive need leave [only 1 MiB](gaps-take-last-disk-room.md) free. The test failed before the fix. The script failed before, and holds now.
The purge remains as the last resort on a disk that takes nothing even then, since a reader that waited would hold up every sender.
