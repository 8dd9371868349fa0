# A reliable `freshest` ranks the keeper of an older state first, if the states came as urgent messages

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: S21
- Test: `test_a_keeper_has_the_send_count_of_an_urgent_state` in tests/python/test_right_answers.py
- Cost: none

## How it showed

Of two keepers with one stamp, the lower id won, whichever had the later state.

## Cause

`hold` took the send count from the ordinary track alone.

## Fix

It looks at every track in use.
