# Python: `close` in a `finally` confirms the message whose handler is raising or being cancelled

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13
- Test: `test_delivered_means_done` in tests/python/test_endings.py
- Cost: A `close` in an `except` block that was entered after the receive confirms nothing, even if the exception has nothing to do with the message

## How it showed

`close` in a `finally`, or by `contextlib.closing`, confirmed the message whose handler was raising or being cancelled.

## Cause

`close` confirmed its caller's message unless it saw a signal handler.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). An exception that was already being handled at the receive
does not count, so a `with` inside an `except` still confirms. The test failed before and passes now. The script and its
control hold.
