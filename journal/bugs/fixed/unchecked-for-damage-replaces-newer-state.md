# `restore --unchecked`, given for a missing line, replaces a newer version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried to break a fix
- Promises: W3
- Test: `test_a_backup_from_a_lost_stay_replaces_nothing_that_was_saved_since`
- Cost: A script that counted on `--unchecked` to replace a version must give `--replace`

## How it showed

As in [the bug that it follows](restore-after-recovery-replaces-newer-state.md), but the backup lacked another worker's line. `restore` advised `--unchecked`, and with that replaced the newer version, with no word about it.

## Cause

One flag both took an incomplete backup and overrode the guard, whose refusal was never shown.

## Fix

The override is a flag of its own, `--replace`.

The test was seen to fail on the build before the fix.
