# C and C++: if the library has a hidden libstdc++ of its own, a `close` in its host's `catch` confirms the failed message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: B4, M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: none

## How it showed

A self-contained plug-in closed for a host whose handler had thrown. The message was `delivered`.

## Cause

The fix of [close-without-unwind-tables-confirms](close-without-unwind-tables-confirms.md) trusted every object that needs `libstdc++.so.6`, whichever runtime the library itself had.

## Fix

Each function's unwind table names the routine that handles its exceptions. That must be the library's own, or C's, which catches nothing. What an object links with no longer matters.
