# `close` does not end another thread's wait in `leave_group`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: M21
- Test: `LongWaits.LeavingAGroupShowsLifeAndEndsAtClose` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

A thread was still in `leave_group` 15 s after `close` had returned.

## Cause

Its loop never looked at the worker's stage.

## Fix

It does after each nap, by [the rule](../../rules/waits-take-nothing.md).
