# If all three disks of a set lose both `record` and `incarnations`, they free their whole copies of a worker that has moved

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Promises: S1, S2
- Test: tests/bugs/disks-without-both-records-free-copies.sh, expected to fail
- Cost: never delete those files from a state folder, and copy `copies` aside before you start a machine that has lost them

## How it shows

A sure fetch then says that nothing was saved. That is past the two lost disks of promise 8, but 3cb2bf44 kept the version. It came with [the fix for an old disk without its record](fixed/old-disk-without-record-buries-saves.md).
By reading, the same follows in a fleet that has ever been recovered, if every witness's record loses a move.

## Cause

Such a disk looks just like one from another founding, whose copies would bury later saves. [The rule](../rules/a-lost-stay-outranks-no-later-save.md#a-disk-without-its-record) frees them.

## What to try

Move the file aside instead of freeing its copies, or stop and ask the operator. From level 8, let each copy name its founding, so that nothing is inferred. Neither has been built.
