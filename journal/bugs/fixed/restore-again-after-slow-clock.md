# Running `restore` again replaces newer saved state, if the first run was on hosts whose clocks were behind the snapshot

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12
- Test: `test_nothing_is_restored_under_a_stamp_that_the_backup_would_later_beat` in tests/cli/test_restore.py
- Cost: On a machine with a blank disk whose clock is behind the saved stamp, `restore` needs the worker's `moves` raised

## How it showed

Every disk was lost, and the new hosts booted with slow clocks. The backup was restored, and the worker saved newer state. After a reboot with the right time, a second `restore` put the backup over that.

## Cause

The first run published under a stamp below the line's. From then on nothing could tell the newer version from one that was older than the backup.

## Fix

A line of this fleet is published only under a higher stamp than its own, so every later version beats it. Otherwise the worker is `failed`, and the clock is named. The test failed before. The tester's script now stops at its first `restore`, with that message, and its control holds.

At first `--unchecked` published anyway, [which was wrong](restore-advice-destroys-newer.md). Having the agent reserve an era above the line's would need no step by the operator, but lets any worker's user push a machine's numbers ahead of every clock.
