# `restore` keeps an older version, and exits with 0, if the worker moved to a machine that booted earlier

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the operator's tools
- Promises: U12, U14
- Test: `test_a_backup_replaces_an_older_version_whichever_machine_booted_first` in tests/cli/test_restore.py
- Cost: none

## How it showed

A worker moved to a machine that had booted earlier, and published. After the disks went back to an older image, `restore` said `kept`, and the old state stayed.

## Cause

The fix of [restore-again-overwrites-newer](restore-again-overwrites-newer.md) required the saved stamp's era to be the later one. But an era is when a machine booted, not when a worker published. It was never released.

## Fix

Each line now says when the snapshot was taken. A version with a lower stamp is kept only if its era began after that. The test failed before the fix and passes now, and the script and its control hold.
