# asyncio: a message taken in a loop callback, or by an async generator under `wait_for`, is not confirmed when the program leaves `with` normally

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to the clients
- Promises: P6, P13
- Test: tests/bugs/python-loop-hand-outlives-close.sh, expected to fail; `test_a_callback_of_the_loop_is_over_when_a_task_closes` in tests/python/test_catching.py
- Cost: none

## How it showed

A message was taken in a callback of the loop, or by an async generator under `wait_for`, and a task left `with`. It was
`unknown`. This came with the rule of proof.

## Cause

With no coroutine on the stack the handler was the thread, which still ran.

## Fix

The callbacks of a loop are a handler of their own, which is over whenever a task of that loop runs. That half is fixed:
its test failed before and passes now. The generator's half stays, as the cost of
[python-async-generator-shares-a-hand](python-async-generator-shares-a-hand.md): nothing says which task has the
message, so to confirm it would be the guess that was removed. The script still fails for that half.
