# Python: draining the queue in a `finally` confirms the message whose handler was cancelled or is raising

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A `finally` drained the queue, and its first receive confirmed the message whose handler was raising or cancelled.

## Cause

A next receive did not look at the exception being handled.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). To give the message up in every `except` block would stall a
channel whenever a program receives in one. So the bytecode says whether the block will pass the exception on. The test
failed before and passes now. The script and its control hold.
