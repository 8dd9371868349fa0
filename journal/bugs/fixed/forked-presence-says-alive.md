# In a forked child, `presence` says that a crashed worker has just shown life

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: A4, C7
- Test: `test_a_forked_child_knows_of_no_life` in tests/python/test_right_answers.py
- Cost: none

## How it showed

A worker that had crashed 3 s before had the cause `none` and a silence of 0.

## Cause

A child got a default `Presence`, which means alive.

## Fix

It gets that of an unknown worker: `never_started`, with unknown ages.
