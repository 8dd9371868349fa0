# asyncio on 3.11: a message that comes through `wait_for(helper())` is confirmed while it is still being handled

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B4, P12, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

Two consumers got their jobs by `await asyncio.wait_for(next_job(worker), 30)`. One raised, and its message was `delivered`.

## Cause

Before 3.12, `wait_for` runs the helper in a task of its own. That was the handler, and had returned. Only async generators were followed through it.

## Fix

Every task is now followed through any number of `wait_for`. `shield` and `gather` make tasks in every version, whose result may go to anyone, so they stay under the manual's rule for tasks of your own.
