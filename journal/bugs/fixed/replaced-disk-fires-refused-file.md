# Replacing a machine's disk makes the retirements of the refused file that is installed there

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for touched and edited files](edit-beside-stopped-agent-fires-refused-file.md)
- Promises: R4, R22, S1
- Test: `test_a_new_disk_does_not_make_what_was_refused`
- Cost: the first file that a new, emptied or upgraded machine judges retires or writes off only if it is up to date. Each state folder has one more small file

## How it showed

A file that retired m3 with its workers was refused, and the ground for that later went. The machine then started with an empty state folder and the same file, and a worker's saved state was deleted, in 3 of 3 runs.

## Cause

The refusal was only on that disk, and no memory of one was taken for there having been none.

## Fix

A machine writes its verdicts down once it has judged any file. One that finds none, or cannot read them, goes on as after a refusal.

A disk that is put back from a backup has verdicts, but old ones. That is [a bug of its own](restored-disk-fires-refused-file.md).
