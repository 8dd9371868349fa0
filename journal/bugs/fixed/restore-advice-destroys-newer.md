# An operator who does what `restore` advises still has newer saved state replaced by the backup

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12
- Test: `test_nothing_is_restored_under_a_stamp_that_the_backup_would_later_beat` and `test_a_stamp_from_before_the_fleet_file_was_made_afresh_replaces_nothing` in tests/cli/test_restore.py
- Cost: No flag restores a line under a lower stamp. The worker's `moves` must be raised first

## How it showed

`restore` refused to publish below the saved stamp, and advised `--unchecked`. After that, a later run replaced what the worker had saved since. With a fleet file that lacked a move and a snapshot's clock ahead, this was new with [the last fix](restore-keeps-older-with-older-file.md).

## Cause

The flag made the very situation that [the refusal](restore-again-after-slow-clock.md) was there to prevent, and nothing recorded it.

## Fix

The flag no longer allows that. No override is needed, since moves rank above any clock: `restore` says which `moves` to give the worker. That also helps where the old clock was the wrong one. If the worker has a version, it says that this may be the newer. The tests failed before.

The tester's script stops at its first `restore`, which no longer succeeds. So the test follows the new advice, saves, boots with the right clock, and restores again.

A worker that saves on a blank machine with a slow clock, without such a restore, has [numbers that fell](../../../docs/promises.md#3-event-numbers-are-never-reused). A line from before then still beats that version.
