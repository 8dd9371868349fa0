# After `close`, a worker's `knows(q)` falls to nothing, and then rises to events that it never knew

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: K1, K3
- Test: `test_a_closed_worker_knows_what_it_did` in tests/python/test_right_answers.py
- Cost: `close` copies the row: 16 bytes an id

## How it showed

A worker's `knows(q)` was event 2, then 0 after `close`, and then 103.

## Cause

A closed handle answered as an observer does, since its mailbox may be a successor's.

## Fix

It answers from a copy of its row, and learns no more.
