# Python: `with suppress(...) if flag else nullcontext():` is taken to let exceptions pass

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: a manager whose variable is bound twice counts as catching

## How it showed

An error in the handler was swallowed, and `close` confirmed the message. So too with a variable that was bound anew after the block, and with `@contextmanager` over a plain wrapper.

## Cause

The fix of [python-catch-without-trace](python-catch-without-trace.md) judged a conditional expression by its last arm, a variable by its last value, and a function with no `yield` as one that catches at none.

## Fix

Each of those is now unknown, and an unknown manager may swallow.
