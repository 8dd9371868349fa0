# Some Python polling loops with a `try` round only the receive leave their last message `unknown`

- Rank: 3
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: P13
- Test: `tests/bugs/python-try-round-receive-unconfirmed.sh`
- Cost: none

## How it showed

Six shapes of loop ended in order, and their last message was `unknown`.

## Cause

Finding the callee or its arguments counts as work that may have raised, so the loop could have come from a failed handler.

## Fix

The three shapes that a recent fix had broken are mended. A computed timeout, a method helper and a subclass's `receive` are left, and err on the safe side.
