# A full disk never deletes the dead files of logs that would give it room

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `DeadFiles.GoFromADiskThatHasNoRoomForAnotherCopy` in tests/sim/log_disks_test.cpp
- Cost: none

## How it showed

A full disk kept 400 MiB of dead files, whose removal would have cured it.

## The cause

A file goes only once the heads that named it are blanked. The blanks shared a write with a version that needed a new block, so that always failed.

## The fix

After a failed write, blanks get a write of their own, which only overwrites. The simulator's disk can now be full for new blocks alone.
