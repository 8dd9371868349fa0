# A backlog that fills a disk stops the log commit that would drain it, for good

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected: overload costs only time, and all is normal again once the backlog has gone (I4). The promises hold while a disk is full.
Five machines have default settings, and disks of 600 MB, which is less than `spill_quota`. A worker confirms each batch once its
log has saved it, as promise 9 asks. It is paused while 500 MB of rows arrive, and then runs again. The sender has finished.
It can never save again, so it never reads on, and the backlog that fills the disk never goes. CONTROL=1 sends 200 MB.

## Cause

Cause: a spilled queue may grow until 64 MiB are free (SpillFiles::kSpareBytes, src/agent/spill_files.hpp), but a log writes only
while 256 MiB are (LogFiles::kLeftFreeBytes, LogFiles::put). And a commit needs its own machine's disk, though four others have room.
