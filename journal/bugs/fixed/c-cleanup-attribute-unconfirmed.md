# C: with `-fexceptions`, an orderly `close` under a `cleanup` variable never confirms

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: none

## How it showed

The last message of a plain C program ended `unknown`. It was never released.

## Cause

The fix of [close-without-unwind-tables-confirms](close-without-unwind-tables-confirms.md) took C's table of clean-ups for another runtime's.

## Fix

As for [private-runtime-library-confirms](private-runtime-library-confirms.md).
