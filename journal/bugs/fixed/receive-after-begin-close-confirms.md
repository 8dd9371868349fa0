# C++: after `begin_close` in a `catch` block, a refused receive confirms the failed message

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), recent fixes
- Promises: M3
- Test: `Settling.ACloseConfirmsNothingAndEndsTheIncarnationBeforeItFails` in tests/runtime/settling_test.cpp. [No close confirms now](../../confirming.md)
- Cost: none

## How it showed

The manual's event loop called `begin_close` in the `catch` round its handler. Its next `try_receive` failed with `closed`,
and the message was `delivered`.

## Cause

[close-after-begin-close-confirms](close-after-begin-close-confirms.md) made later closing calls remember that the work was
cut short. A receive that is refused while closing also finishes the message in hand, and did not look.

## Fix

It looks too. The test got that receive, and failed without the fix.
