# A log that was replaced stays on disk, beyond the manual's sizing

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected: a disk needs twice `log_quota` for each log (S16), and `hearsay log restore` replaces a worker's log (J14).
The disks have just that, and 256 MiB. A log of 60 MiB, under a quota of 64, is put back from a backup three times, as an operator
would in a drill, or while looking for the last good backup. CONTROL=1 has a worker rewrite the log three times instead.

## Cause

Cause (read): RoomLog::begin_writing (src/client/log.cpp) has a log that replaces another outlive it only if that is damaged, unlike a
rewrite. So the logs of three earlier incarnations stay whole on all three disks, with no limit in time.
