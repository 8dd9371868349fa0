# Running `restore` again replaces newer saved state with the backup

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: U12, U14
- Test: `test_a_stamp_from_before_the_fleet_file_was_made_afresh_replaces_nothing` in tests/cli/test_restore.py
- Cost: none

## How it showed

A snapshot of an earlier fleet was restored, the worker saved newer state and was moved, and `restore` was run again. It replaced the newer state with the backup.

## Cause

A stamp ranks first by the worker's moves, which a new fleet file counts from 0 again. A snapshot did not name its fleet.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md). The fleet's id alone was not enough: an older copy of the same fleet file loses moves too, so the clock must agree as well. The first test of that was [wrong](restore-keeps-older-after-move.md). The test fails on 0.3.0 and passes now, and the script and its control hold.
