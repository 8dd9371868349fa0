# asyncio: once a task has dealt with an error of a TaskGroup, neither its orderly `close` nor its return confirms its last message

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P6, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

After a `TaskGroup` had failed earlier in a task, its last message was `unknown` though it was handled. This came with
the fix of [python-caught-cancel-confirms](python-caught-cancel-confirms.md).

## Cause

That fix demanded a count of 0 cancellations, and Python 3.11's `TaskGroup` can leave it at 1.

## Fix

The count is compared with that at the receive. The test failed before and passes now. The script and its control hold.
