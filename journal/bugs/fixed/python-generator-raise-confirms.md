# Python: a message whose handler is a generator that raised is confirmed, also in a pool where nothing caught the error

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: A generator that is closed inside its own `try` or `with` leaves its last message `unknown` at `close`

## How it showed

A generator received, handled and raised, and its message was `delivered`.

## Cause

A first fix left generators' frames out, as if they only passed messages on.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). They are kept, and have ended well only at a `yield` or a
return. The test failed before and passes now. The script and its control hold.
