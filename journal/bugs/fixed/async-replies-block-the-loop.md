# asyncio: tasks that wait in `reply` to one paused asker slow the whole loop

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: I1
- Test: `test_of_the_replies_that_wait_for_one_asker_only_one_keeps_trying` in tests/python/test_held_up_calls.py
- Cost: none

## How it showed

With 20,000 tasks in `reply` to a paused asker, another's requests took 0.4 s.

## Cause

Each of them tried again every 10 ms.

## Fix

They stand in a line for each asker.
