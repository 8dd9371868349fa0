# asyncio: the worker keeps every closed async generator that was stepped in a task

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B5, R1
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

1,500 short-lived generators grew the heap by 146 MiB.

## Cause

A generator that is closed at a `yield` stands just where one that waits there does.

## Fix

Its frame then owns its variables, which `gc.get_referents` shows. Such a handler has ended, and confirms nothing. To drop only the hands that `confirm` empties would have kept the others.
