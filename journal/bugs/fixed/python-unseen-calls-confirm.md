# Python: `close` confirms a message whose handler raised inside a property, a built-in method or `next(map(...))`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: reading an attribute inside a `try` counts as work, and so does a call whose function cannot be found by name

## How it showed

The function caught the error and closed, and the message was `delivered`.

## Cause

Three guesses in the fix of [python-catch-without-trace](python-catch-without-trace.md) failed towards confirming: that reading an attribute never raises, that whatever is not a built-in function is a Python one, and that `next` does no work.

## Fix

A call is clear only if its function is known to be a Python one, or is `next` of a generator. An attribute is harmless only on the way to the receive itself.
