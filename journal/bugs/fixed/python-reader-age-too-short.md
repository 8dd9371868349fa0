# Python: `freshest` gives each reader its `feed_age` as a holder, which is too short

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: A4, A5, C1
- Test: `test_a_reader_has_a_feed_age_of_its_own` in tests/python/test_right_answers.py
- Cost: A second object where the two ages differ

## How it showed

A reader's `feed_age` was 0.008 s in Python, where C++ had 0.211 s.

## Cause

The binding shared one object for a worker in both rankings, though readers are dated by their own proof.

## Fix

The age is part of the key by which objects are shared.
