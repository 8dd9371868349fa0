# With old disks, a moved worker's old machine can start it again with a lower number

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: 3
- Test: `Moved.ItsOldHomeGoesByAWitnesssFileThoughEveryDiskIsOld` and the two before it, in tests/sim/moved_workers_test.cpp
- Cost: While the record cannot change, a worker that a file in reach moves cannot start again, until that file is taken back

## How it showed

`hearsay-sim --machines 4 --faults old_disk move_worker` failed its check `reused` in three seeds of the first 45.

## Cause

In those runs every disk had been rolled back within a second, so the record had lost the move, and only the files still had it. An agent went by its record alone until its file's changes were decided. In 0.4.0 it went by the file.

The same took no lost disk: a cut-off machine whose worker had been taken over restarted it, though it had been given the file. The check missed that, since it had come to look only at the fleet in force.

## Fix

A worker does not start while a file that its machine has met lists a later move that the record has not judged. See [the rule](../../rules/moves-is-a-fence.md). The check again counts the machine's own file and the witnesses' files.
