# On a disk sized by the manual, rewrites delete a log's files while a backup reads them

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Expected: `snapshot --out` backs up a log (J13), and a commit that is being read lasts for ten minutes after a rewrite (J5).
The disks have 420 MiB, where the manual's sizing asks for 384 at a `log_quota` of 64. A table of 24 MB is kept as logs.md says,
and is rewritten every few seconds. A machine behind 10 Mbit/s takes a backup, which needs about 30 s. It gets three tries, since the
manual says to take another. CONTROL=1 has disks of 1.5 GB.

## Cause

Cause (read): LogRemoval::tick keeps replaced files only while they take less than is free, and does not know that one is being read.
`snapshot` does not try again, and then prints "its log is not saved" of a log that is saved ten times a second.
