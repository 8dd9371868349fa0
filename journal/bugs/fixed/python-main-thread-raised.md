# Python: a message whose handler raised on the main thread (or got Ctrl-C) is confirmed, and the sender is told `delivered`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13, P8, M3
- Test: `test_delivered_means_done` in tests/python/test_endings.py
- Cost: A worker that is dropped with a message in hand may end only at the next collection of cycles; `sys.exit()` in a handler leaves its message `unknown`

## How it showed

With `atexit.register(worker.close)`, or another thread that went on, a loop on the main thread died of an exception or
Ctrl-C in mid-job, and the sender was told `delivered`.

## Cause

Failure was learnt from a hook that the main thread never calls.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). The main thread's frames show how it ended. The test failed
before and passes now. The script and its control hold.
