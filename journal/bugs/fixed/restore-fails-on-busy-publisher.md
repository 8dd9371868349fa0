# `restore` waits 10 s and exits with 5 because a worker of another host, restored already, is publishing

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the operator's tools
- Promises: U12, U14
- Test: `test_a_version_without_its_copies_is_not_called_kept` in tests/cli/test_restore.py
- Cost: none

## How it showed

One host was restored and its worker published 1,000 times a second. `restore` on the next host then called that worker `failed`, and exited with 5.

## Cause

The fix of [restore-again-says-kept](restore-again-says-kept.md) asked for all copies of every worker's newest version, which a busy publisher's never has. It was never released.

## Fix

Another host's worker is `kept` on proof, and otherwise `elsewhere`. Only this host's workers decide the exit code. The test failed before the fix and passes now, and the script and its control hold.
