# Python: `close` in a `finally` confirms the message whose handler is raising or being cancelled

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13
- Test: `test_delivered_means_done` in tests/python/test_endings.py
- Cost: A `close` that is called in an `except` block confirms nothing, even if the exception has nothing to do with the message

## How it showed

`close` in a `finally`, or by `contextlib.closing`, confirmed the message whose handler was raising or being cancelled.

## Cause

`close` confirmed its caller's message unless it saw a signal handler.

## Fix

By [the rule of proof](../rules/python-proof-of-return.md). A normal end of `with` skips the test of `sys.exception()`,
so that a block inside an `except` still confirms. The test failed before and passes now. The script and its control
hold.
