# The page took an earlier incarnation's state for the current one's

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: H2
- Test: `test_a_shorter_incarnation_number_is_an_earlier_one` in tests/http/trouble_test.py
- Cost: none

## How it showed

After a move and a restart, the dead incarnation's state and keeper lost their marks as earlier.

## Cause

The API's incarnations are strings, and a move makes the number longer.

## Fix

One function compares them, as `BigInt`.
