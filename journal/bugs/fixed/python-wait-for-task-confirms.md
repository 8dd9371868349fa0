# asyncio, from Python 3.12: `gather(wait_for(anext(jobs), t))` confirms a message that nobody has handled yet

- Rank: 2
- State: fixed
- Found by: the model that fixed the clients
- Promises: P12, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: as in [python-async-generator-shares-a-hand](python-async-generator-shares-a-hand.md)

## How it showed

A step of an async generator over the worker ran under a `wait_for` that was itself a task. The next receive or `close`
of any other handler confirmed its message.

## Cause

From 3.12 on, `wait_for` runs the step in its own task. That task was taken for the handler, and it returns as soon as
the generator yields.

## Fix

A coroutine of asyncio's own only passes a result on, so the generator is the handler. The test failed on 3.13 before.
