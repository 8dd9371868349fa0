# Old copies of a moved worker can bury later saves, once the fleet has been founded again or every witness's record has lost that move

- Rank: 1
- State: open
- Found by: the author of [the fix for a record that lags](fixed/lagging-record-buries-saves.md) (a model)
- Promises: S1, S2
- Test: `OldDiskWithoutRecord.BuriesNoSaveIfItsCopiesArePutBackBesideTheNewRecord`, which is expected to fail
- Cost: once a fleet has been founded again, empty the state folder of a machine from before

## How it shows

Both take the loss of every disk, and a worker that had moved before it. [The rule](../rules/a-lost-stay-outranks-no-later-save.md) has the exact conditions. The first was seen on the rig, and the second only read.

A second reader (a model) found a third, by reading. Every record loses a move, the worker saves at its old home, and only then does a disk with a copy from the lost stay return. All three are as at 3cb2bf44.

## Cause

A copy does not name its founding, so beside a later record it looks like one whose record lagged. Freeing it [deleted real saves](fixed/vetting-deletes-whole-copies.md). From level 8 a copy could name its founding, which would settle both.
