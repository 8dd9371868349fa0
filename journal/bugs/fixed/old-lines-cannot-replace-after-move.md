# A backup from 0.2 or 0.3 cannot replace an older version of a moved worker, even with the `--unchecked` that `restore` asks for

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: U12, U15
- Test: `test_lines_with_no_time_go_by_that_of_their_file` in tests/cli/test_restore.py
- Cost: none

## How it showed

The worker had moved to a machine that booted earlier. `restore` said that `--unchecked` replaces its version, and with that flag it failed too.

## Cause

[Such a version](restore-trusts-snapshot-clock.md) is replaced only if the snapshot's time also says that it is the older. Old lines have no time.

## Fix

For them the time of their file stands in, still only with `--unchecked`. A copy makes that later, and then the flag alone decides. The advice names the flag only where it would help. The test failed before, and the script and its control hold.
