# Beside a busy publisher and 256 MiB of copies, dead files of logs stay until the disk is full

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `DeadFiles.GoBesideABusyPublisherAndALargeFileOfCopies` in tests/sim/log_disks_test.cpp
- Cost: none

## How it showed

With over 256 MiB of copies and a busy publisher, no dead file of a log was deleted, until the disk was full.

## The cause

Past that size each replaced version asks for a blanking, and removal waited for a moment when none was due.

## The fix

Blanking goes in passes over the file. Removal waits only for the pass that began after its own request, and routine tidying is awaited by nobody. `discard-unclaimed` and the drop of overtaken stays waited for the same moment, and are mended too.
