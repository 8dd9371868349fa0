# After the loss of every disk, one move has every unbooted machine give up its run folder

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for run folders](emptied-old-machine-buries-saves-from-run-folder.md)
- Promises: none, since every disk was lost
- Test: `IsKeptIfThatWorkerHasNeverBeenThere` in tests/sim/refounding_test.cpp
- Cost: a machine on which that worker has lived still gives up its whole run folder, with its other workers' last versions. They come back from the backup

## How it showed, and its cause

A regression of that fix: 3 of 3. A machine stayed out for any worker of the fleet, even one that it had never had. Its own workers' last versions, which only its mailboxes still had, went with the run folder.

## Fix

With an empty disk, only a mailbox can have such a version, so only workers that have lived on that machine count. The view has a worker's last three homes. The test failed without that, and the finder's script holds with it.
