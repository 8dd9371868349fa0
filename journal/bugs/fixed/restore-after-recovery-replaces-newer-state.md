# After a recovery that lost a move, `restore` replaces what was saved since

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: W3, promise 8
- Test: `test_a_backup_from_a_lost_stay_replaces_nothing_that_was_saved_since`
- Cost: A moved worker's older version is replaced only with `--replace`

## How it showed

A worker was moved, saved and backed up. The fleet was recovered from a machine that lacked the move, where the worker saved again. Once it had been moved anywhere, `restore` replaced that save with the backup, and exited with 0.

## Cause

A higher stamp counted as later unless the fleet's version had a later era. But an era is a boot, and not a time of saving, and the old home had booted first.

## Fix

The stamps of a worker that has moved show their order only within one incarnation. Otherwise `restore` fails, and names `--replace`. At first `--unchecked` did that, [which was a bug](unchecked-for-damage-replaces-newer-state.md).

Putting the lineage in each line was considered. But a fleet has a lower stamp than its backup only after a loss, so the lineage would rarely be the same, and disks can be rolled back within one.

Each test that is named above was seen to fail on 0b717b7d.
