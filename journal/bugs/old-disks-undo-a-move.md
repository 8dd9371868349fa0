# With old disks, a moved worker's old machine can start it again with a lower number

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Promises: 3
- Test: none. `hearsay-sim --machines 4 --faults old_disk move_worker` showed it in three seeds of the first 45
- Cost: none

## How it showed

The simulator's check `reused` failed.

## Cause

Not traced. The likely cause is that a machine goes by the record on its old disk, although its file has the move. In 0.4.0 it went by the file.

## Fix

Not made. A machine could refuse to start a worker that its own file has moved away.
