# On a disk sized by the manual, rewrites break a slow read of a log that several incarnations wrote

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/rewrite-breaks-read-of-resumed-log.sh, expected to fail. CI does not run it
- Cost: none

## How it shows

The fix of rewrites-break-backups ("files that were being read went") covers only the run that the reader is in. J5: a commit that is being read outlasts a rewrite.

Steps: four machines, with disks as the manual sizes them for a log_quota of 64 MiB. A log of 24 MiB was written by four incarnations. `hearsay log read` reads it over 10 Mbit/s, while the
  worker rewrites it every second or two. The read exits with 7 part of the way. (`snapshot --out` tries again, and should then meet a log of one run; not tried.)

## Cause

Cause (read): LogRemoval::tick counts a file as `awaited` only if `being_read == file.run`. The later runs of the same commit only linger, and as the oldest they go first.
Repeats: every run with three or four incarnations; one run with two passed. The last release fails even with one. CONTROL=1: one incarnation wrote it all.
