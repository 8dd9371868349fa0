# A moved worker's old copy can bury later saves, if it is from before level 8 and is put back alone after a new founding, or if every witness's record has lost that move

- Rank: 1
- State: open
- Found by: the author of [the fix for a record that lags](fixed/lagging-record-buries-saves.md), and a second reader (models)
- Promises: none. Both take more than two lost disks
- Test: none. The first is [a fixed bug](fixed/old-copies-beside-a-later-record.md) with older copies, and the second was only read
- Cost: once a fleet has been founded again, put back no file from before

## How it shows

In the second, every record loses a move, the worker saves at its old home, and only then does a disk with a copy from the lost stay return. It must become the worker's home or join its set before it drops that copy. Both are as at 3cb2bf44.

## Cause

Each copy looks like one whose record lagged, which may be the latest and the only one. The first names no history, and the second names the present one.

## What to try

For the second, a copy could name its set's term too. The header has no room left for that.
