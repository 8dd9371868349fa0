# C++: a handler that finishes and closes in order does not confirm its message if another thread began to close first

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M29
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: none

## How it showed

The main thread closed, and the handler finished and closed too. Its message was `unknown`. This came with the fix of
[close-confirms-ended-threads-message](close-confirms-ended-threads-message.md).

## Cause

A second `close` returned before it looked at its caller's message.

## Fix

It first finishes that message and answers for that thread's failures. The test failed before and passes now. The script
and its control hold.
