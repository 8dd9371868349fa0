# Python: a message whose handler raised in a thread that `threading` did not start is confirmed by the next such thread

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A handler raised on a thread from `_thread.start_new_thread`, and the next such thread confirmed its message.

## Cause

`threading` gives both the same stand-in, by an ident that is used again.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). The outermost frame of the first has ended by an exception,
so the second gets a new hand. The test failed before and passes now. The script and its control hold.
