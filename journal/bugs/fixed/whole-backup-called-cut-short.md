# `restore` said that a whole backup may be cut short

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: U12
- Test: `test_only_a_backup_that_is_cut_short_is_called_so` in tests/cli/test_saved_forms.py
- Cost: none

## How it showed

The backup was indented, UTF-16, compressed or an array.

## Cause

It parsed each line by itself, and had one message for every error.

## Fix

It reads values from the stream, whatever their layout, and says "cut short" only if the input ends within one or the count is short.
