# A worker that waits in `leave_group` is reported as `stalled`, reliably

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: A13, A15
- Test: `LongWaits.LeavingAGroupShowsLifeAndEndsAtClose` in tests/runtime/long_waits_test.cpp
- Cost: a ruling is noticed up to 8 ms late

## How it showed

While most witnesses were down, a worker that waited in `leave_group` was reliably listed as `stalled`.

## Cause

The whole wait lay outside the worker's calls.

## Fix

It polls from inside them, by [the rule](../../rules/waits-take-nothing.md).
