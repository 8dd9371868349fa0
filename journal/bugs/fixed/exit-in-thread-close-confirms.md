# C and C++: a `close` that is run by `exit` from a thread's own function confirms its message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: none

## How it showed

A consumer that `pthread_create` had started called `exit` in mid-message, and an `atexit` hook closed. The message was `delivered`.

## Cause

The fix of [cancelled-thread-close-confirms](cancelled-thread-close-confirms.md) took one frame of the program's below `exit` for the entry point. A thread has none, so that frame was its function.

## Fix

It is `main`'s return only on the main thread, and if the C library itself called `exit`.
