# A wrong clock on the snapshot's host makes `restore` replace a newer version, or keep an older one

- Rank: 2
- State: fixed
- Found by: the model that fixed the operator's tools, from a reader's lead
- Promises: U12, U14
- Test: `test_a_stamp_from_before_the_fleet_file_was_made_afresh_replaces_nothing` and `test_a_backup_replaces_an_older_version_whichever_machine_booted_first` in tests/cli/test_restore.py
- Cost: A version with fewer moves and a later era than the backup's is `failed`, whatever the clocks

## How it showed

It takes a worker that has moved, and disks or a fleet file that went back to before the move. With the snapshot's clock a day ahead, `restore` replaced newer state. A day behind, it said `kept` of older state. Both exited with 0.

## Cause

Such a version may be from before the move, or from a later boot. The time of the snapshot decided, though clocks need not agree.

## Fix

That guess is gone: the worker is `failed`, and nothing changes. `--unchecked` replaces the version if the snapshot's clock also says that it is the older, and `hearsay publish` always does. The two tests failed with a skewed clock. With a right one they expected `kept` and `restored`, and now expect `failed` first, and the same bytes in the end.

The newest era that the fleet knew at the snapshot could stand in for the clock. But the old machine may be retired by then, and its era known to nobody.
