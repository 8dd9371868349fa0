# `request`, and `wait_for_reply` with no `until`, can fail with `empty` and leave the request open

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: U4, U7
- Test: `LongWaits.ARequestWhoseDeadlineIsJustDueTimesOut` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

A wait that began just before the deadline gave `empty`, and left the request open.

## Cause

Its only attempt went by the time at which the call began.

## Fix

The take follows the wait, and reads the clock itself. See [the rule](../../rules/waits-take-nothing.md).
