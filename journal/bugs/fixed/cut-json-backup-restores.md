# `restore` takes a `snapshot --json` that did not finish, and exits with 0 with a third of the states missing

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), field
- Promises: U12
- Test: `test_lines_that_are_missing_or_damaged_restore_nothing` in tests/cli/test_restore.py, and `test_a_slow_reader_does_not_cut_a_snapshot_short`
- Cost: Lines picked from a snapshot need `--unchecked`. So does a file from 0.2 or 0.3, to exit with 0, if workers without state have been added since

## How it showed

`snapshot --json` into a slow pipe timed out after two thirds of its lines. `restore` took the file without a word, and exited with 0.

## Cause

Nothing in the file said how long it should be. And `--timeout` covered the whole snapshot, with the time spent on writing.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md). The timeout now limits the wait for each state. The test fails on 0.3.0 and passes now, and the script and its control hold.
