# Python: clean-up after Ctrl-C erases a failure, or confirms the interrupted message, if it reads inside an `except` block of its own

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), later fixes to clients and answers
- Promises: B4, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A `finally` called a function that flushed, and in its own `except Undelivered` read outcomes or received. After Ctrl-C, the interrupted message was `delivered`, and the successor was told of no failure. 0.3.0 has it too.

## Cause

`Place.is_cut_short_at` looked only at the innermost exception. The KeyboardInterrupt that was still on its way was that one's `__context__`.

## Fix

It follows the chain of contexts. It stops at `raise ... from`, by which a program replaces one exception with another: otherwise the cancellation inside each timeout of asyncio would count. The test, which is of the message, failed before the fix. The script, which also has the failure, now holds.
