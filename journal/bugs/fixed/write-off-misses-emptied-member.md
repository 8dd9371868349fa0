# The guard of a set's last write-off counts a member with an empty disk as a copy

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried to break [that guard](write-off-of-whole-set-deletes-state.md)
- Test: `FromOneBackup.AMemberThatHasComeBackEmptyIsNoCopy`
- Cost: level 9

## How it showed

A set's three machines went down, and one came back on an empty disk. The other two were written off with no warning, and a fetch gave a sure `empty`.

## Cause

Only a write-off counted as a lost member. The record knew each machine's disk, but not since when.

## Fix

From level 9 it notes the entry that last found a machine with another disk. A member counts as lost if that came after its set's term.

To count every member that has booted needs no format, but the one dead machine of an ordinary blackout would then take `--lose-state`, and the flag would become a habit.

## What is left

No write-off can tell of a disk that is emptied afterwards, or restored from a backup, or emptied before a recovery. Each takes three lost disks.
