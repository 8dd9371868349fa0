# Queues never spill to a file system that gives no size

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

m0's state folder is on a file system that gives no size, as a tmpfs with size=0, a ramfs, or a FUSE one without statfs do. w1 sends 200 MiB to w0, which does not read.

Expected: the queue spills, since `spill_quota` is 8 GiB and the disk has room. Logs work there.

Seen: nothing is spilled, sends are refused, and the agent logs that "under 64 MiB would stay free".

## Cause

Cause: `LogFiles::free_pages` and the standby's `check_room` allow for `f_blocks == 0`, and `SpillFiles::try_write` does not.

CONTROL=1 gives the same file system a size of 600 MiB.
