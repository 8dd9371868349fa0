# Python 3.11 and 3.12: Ctrl-C in `thread.join()` makes `close` confirm the message that the thread is still handling

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P12, P13, C10, P1
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

Ctrl-C came while the main thread was in `join`. It left `with`, and the message that the thread was still handling was
`delivered`.

## Cause

Before Python 3.13 an exception in `join` marks the thread as stopped, and a thread that was not alive and had not been
seen to fail counted as returned.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). Its frames have not returned. It also counts as running
while `threading.enumerate` lists it, so it gets its second of grace. The test failed before and passes now. The script
and its control hold.
