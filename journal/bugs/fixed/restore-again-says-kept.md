# After `restore` fails for lack of copies, running it again says `kept` and exits with 0, though the state is on no disk

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: U12, U14
- Test: `test_a_version_without_its_copies_is_not_called_kept` in tests/cli/test_restore.py
- Cost: While fewer than three keepers of a version are in reach, `restore` waits for its timeout and says `failed`, though the version may be saved

## How it showed

With full disks `restore` failed. Run again, it said `kept` and exited with 0, and after a power loss the state was gone.

## Cause

`reason_to_leave` compared only stamps, so the first run's own version, still in memory alone, counted as the newer one.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md): it waits for the copies, and otherwise says `failed`. The test fails on 0.3.0 and passes now, and the script and its control hold.
