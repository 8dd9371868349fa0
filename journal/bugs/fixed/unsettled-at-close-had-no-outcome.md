# asyncio: a worker that is abandoned before its task has waited stays open, so its sender has no outcome

- Rank: 2
- State: fixed
- Found by: CI. A developer (a model) and an independent tester (a model), the clients, each found the cause
- Promises: M2, P6
- Test: `test_a_task_that_fails_before_it_has_waited_ends_its_worker` in tests/python/test_settling.py
- Cost: none

## How it showed

Once, a sender had no outcome in 60 s for a message that its receiver had left unsettled. [It could not be repeated](../../quick-and-steady-ci.md#two-failures-by-chance-that-are-not-traced).

## Cause

We looked at `close` and the agents, but that test never closes: an exception leaves `async with`, which drops the native handle. The handle had come as a future's result, and the loop holds that future until the task next waits. If the message was there at the first receive, the task never waited, and went on to block the loop in the sender's flush.

## Fix

The handle comes in a list, which is emptied at once.
