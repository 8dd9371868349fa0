# If all three disks of a set lose both `record` and `incarnations`, they free their whole copies of a worker that has moved

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), before any release had it
- Promises: S1, S2
- Test: `SetWithoutRecords.*`, `Level7SetWithoutRecords.*` and `Level7OldDisk.*`
- Cost: below level 8, an agent whose disk has lost both files, and has a moved worker's state, stops for its operator

## How it showed

A sure fetch said that nothing was saved, where 3cb2bf44 kept the version. It came with [the fix for an old disk without its record](old-disk-without-record-buries-saves.md).
The same followed in a fleet that had ever been recovered, if every witness's record lost a move.

## Cause

Such a disk looked just like one from another founding, whose copies would bury later saves, and the agent freed them on that guess.

## Fix

[A copy names its history](../../rules/a-copy-names-its-history.md), and none is freed on a guess.
