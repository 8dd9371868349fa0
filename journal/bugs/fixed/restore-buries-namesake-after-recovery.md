# After a recovery, `restore` replaced a namesake's newer state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: W3
- Test: `test_an_id_of_another_lineage_does_not_show_whose_a_backup_is`
- Cost: it caused [another bug](restore-after-recovery-keeps-older.md)

## How it showed

A worker that a recovery lacked joined again under the same id, and saved. `restore` gave it the old state.

## Cause

[The first fix](restore-buries-rejoined-workers-state.md) compared ids, which are unique only within a lineage.

## Fix

A joined worker's line of another lineage replaces no version.
