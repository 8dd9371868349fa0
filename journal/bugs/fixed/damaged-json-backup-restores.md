# `restore` publishes damaged bytes from a `snapshot --json` backup, with exit 0

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: U12
- Test: `test_lines_that_are_missing_or_damaged_restore_nothing` in tests/cli/test_restore.py
- Cost: About 70 bytes more in each line

## How it showed

With one bit of a backup flipped, `balance=100` was restored as `balance=900`, with exit 0.

## Cause

Lines had no checksum.

## Fix

See [the rule](../../rules/a-backup-proves-itself.md). The checksum covers the name, the stamps and the marks too. A line with any one of the new keys must have all, so damage cannot make it pass for an older one. The test fails on 0.3.0 and passes now, and the script and its control hold.
