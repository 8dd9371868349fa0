# Python: Ctrl-C that leaves a `for` loop over the worker is not noticed if the iterator is in a variable or behind a generator, and the message is confirmed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3
- Test: went with [the inference](../../python-settling.md)
- Cost: The last message is `unknown` if the handler gets to `close` only by way of some caught exception

## How it showed

Ctrl-C left a loop over `enumerate(worker)` in a variable, or over a generator, and was caught in the same function. The
message was `delivered`.

## Cause

The iterator was not dropped with the exception, so it could not tell of it.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). The frame stands where only an exception leads. A loop that
also has a `break`, and whose iterator is held, still leaves no trace: see what stays, in the rule. The test failed
before and passes now. The script and its control hold.
