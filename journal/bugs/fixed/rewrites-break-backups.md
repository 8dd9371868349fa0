# On a disk sized by the manual, rewrites delete a log's files while a backup reads them

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `DeadFiles.ThatAreBeingReadOutliveNewerOnes` in tests/sim/log_disks_test.cpp
- Cost: such files may take three quarters of the room that live ones leave

## How it showed

On disks of the manual's size, a backup over a slow link never ended well while the log was rewritten every few seconds.

## The cause

Replaced files were kept newest first, within the free room. The one being read was the oldest.

## The fix

A file that was read in the last ten seconds, and those after it in its run, are kept first.
