# C++: `close` confirms the message of a thread that ended by an exception, or that is handling one

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-core
- Promises: M3, M24, M29, C10
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: A thread that ends with its last message in hand must call `confirm` first, or that message is `unknown`

## How it showed

A `std::packaged_task` received a message and threw. Its thread ended, the main thread closed, and the sender was told
`delivered`. The same came of a `close` in a scope guard or a `catch` block, which also erased the failures that the
thread had in hand.

## Cause

`close` took a thread's end, and its own being called, as proof that the work was done.

## Fix

`close` confirms only its own thread's message, and answers for that thread's failures, only if no exception is
unwinding or being handled. Nothing tells how another thread ended, so there is no fix without the cost. Both tests
failed before and pass now; there is no script. They replace a test that demanded the guess.
