# asyncio: a message taken in a loop callback, or by an async generator under `wait_for`, is not confirmed when the program leaves `with` normally

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P6, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A message was taken in a callback of the loop, or by an async generator under `wait_for`, and a task left `with`. It was
`unknown`. This came with the rule of proof.

## Cause

With no coroutine on the stack the handler was the thread, which still ran.

## Fix

The callbacks of a loop are a handler of their own, which is over whenever a task of that loop runs.

The generator's half was first left as the cost of [python-async-generator-shares-a-hand](python-async-generator-shares-a-hand.md),
since nothing seemed to say which task has the message. Something does: the step's task has a callback that releases a
future, whose callback wakes the task in `wait_for`. These are private, so the result counts only if that task's innermost
frame is `wait_for` and its argument is the step. That task is then the handler, with its waiting frames, just as from
Python 3.12 on, where `wait_for` makes no task. In any other case the generator is the handler, as before.

Both tests of it failed on 3.11 before.
