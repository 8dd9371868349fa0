# After two files move one worker differently, a sure fetch gives a version that was never saved

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S4
- Test: `test_of_two_rival_moves_one_is_refused_with_all_else_in_its_file` in tests/cli/test_one_file.py
- Cost: none

## How it showed

Both machines started the worker with one move. The loser's stamps were the higher, so its unsaved version hid all later ones.

## Cause

Nothing chose between two files.

## Fix

[Only the record moves a worker](../../file-and-record.md).
