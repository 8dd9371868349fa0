# C: with `-fexceptions`, an orderly `close` under a `cleanup` variable never confirms

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M3
- Test: `test_delivered_means_done[under_c_clean_up]` in tests/cli/test_endings.py
- Cost: none

## How it showed

The last message of a plain C program ended `unknown`. It was never released.

## Cause

The fix of [close-without-unwind-tables-confirms](close-without-unwind-tables-confirms.md) took C's table of clean-ups for another runtime's.

## Fix

As for [private-runtime-library-confirms](private-runtime-library-confirms.md).
