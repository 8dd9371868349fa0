# A late `restore` left out every joined worker, and exited with 0

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W3, W8
- Test: `test_a_worker_that_a_new_fleet_has_removed_joins_again_to_be_restored`
- Cost: a backup with a joined worker that has retired since exits with 4, unless `--unchecked` is given

## How it showed

After the loss of every disk, `restore` ran later than `remove_after`. The workers then started from a sure `empty`.

## Cause

The new record knew of no state of theirs, so they were removed. `restore` took every retirement for a wish to be rid of the state.

## Fix

A backup notes the record's lineage. If that has changed, the name joins again and is restored. If not, it is `failed`, with the cure.

The first plan was to leave it out in the same lineage, as before. But a worker that has lost all three copies may be removed there too, and that is what a backup is for. Always joining it again would bring back every job that has ended. A worker that is retired on purpose after a new founding does come back with a backup from before it.
