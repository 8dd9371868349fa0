# An unbooted machine with an empty disk still buries a refounded fleet's save, once that worker has moved there too

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for run folders](emptied-old-machine-buries-saves-from-run-folder.md)
- Promises: S1, S2
- Test: `StaysOutThoughTheWorkerHasSinceMovedAsOften` in tests/sim/refounding_test.cpp
- Cost: none

## How it showed, and its cause

The worker saved, and then moved as often as it had in the old fleet. The old machine got in, and sure fetches gave its version: 5 of 6. The guard for run folders compared with the worker's present `moves`, though its last save can be from an earlier stay. The guard for disks knew that, and we had written the comparison twice.

## Fix

Both ask `could_outrank`. The test failed without that, and the finder's script holds with it.
