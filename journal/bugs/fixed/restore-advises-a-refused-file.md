# `restore` advised a line that the agent refused

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: W6, W8
- Test: `test_an_id_of_another_lineage_does_not_show_whose_a_backup_is`
- Cost: none

## How it showed

In a new fleet, it asked for `moves` in the file, for a worker that had joined.

## Cause

It took [a namesake](restore-buries-namesake-after-recovery.md) for the same worker, and files [may no longer add a joined name](listed-worker-is-removed-as-joiner.md).

## Fix

That state is simply restored. Where the advice is still due, it names the file that `fleet show` prints.
