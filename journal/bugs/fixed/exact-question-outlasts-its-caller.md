# `freshest_exact` does not end at Ctrl-C, and in Go goes on after its cancellation

- Rank: 3
- State: fixed
- Found by: a fixer (a model), while adding it to the tests of every wait
- Promises: P8
- Test: `ExactWait.EndsWhenItsCallerGivesUp`, `test_freshest_exact_ends_at_its_deadline_or_at_ctrl_c`, `TestFreshestExactEndsWhenDueOrCancelledAndLeavesNothingBehind`
- Cost: none

## How it showed

While its agent waited for witnesses, Python's call lasted until its timeout. Go's returned, but kept a thread, and held up the observer's `Close`, for up to 10 s.

## Cause

It cannot be cut into slices, and [asked no interrupter](../../rules/waits-take-nothing.md).

## Fix

It asks the interrupter. Under gevent, where it stopped every greenlet, it runs on another thread, as `open` does. The manual's exception for it has gone. It does not end at a `close`, since queries work after that.
