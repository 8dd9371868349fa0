# asyncio: a reply that has arrived waits 100 ms if another task's reply came just before it

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: none
- Test: `test_no_other_task_takes_the_sign_that_the_first_asker_sleeps_for` in tests/python/test_held_up_calls.py
- Cost: none

## How it showed

When replies came out of order, a request often ended 100 ms late.

## Cause

A task behind the first in line took the first one's sign from the descriptor that it slept on.

## Fix

Only the first takes any.
