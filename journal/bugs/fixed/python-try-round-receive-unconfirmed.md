# Some Python polling loops with a `try` round only the receive leave their last message `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: a property in that `try`, even as the timeout, counts as work

## How it showed

Six shapes of loop ended in order, and their last message was `unknown`.

## Cause

Finding the callee or its arguments counts as work that may have raised, so the loop could have come from a failed handler.

## Fix

Three shapes had been broken by an earlier fix, and were mended first. A computed timeout, a method helper and a subclass's `receive` needed a rule for what leads up to a receive (python/hearsay/_approaches.py).
An instruction there does no work if it finds an attribute that is no property, calls `super`, or computes with plain numbers, `min`, `max` and the standard clocks. The same holds before a helper that goes straight to a receive.

The old rule passed any attribute. The new test showed that this gave a false `delivered`, if a property did the work just before the next receive in the same `try`. Two of its rows failed for that, and four for this bug.
