# `leave_group` acts on `pthread_cancel`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: C6
- Test: `LongWaits.LeavingAGroupDoesNotActOnACancellation` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

A thread that was cancelled ended inside `leave_group`.

## Cause

It waited by the loop that `open` uses, which acts on that.

## Fix

It has [a loop of its own](close-does-not-end-leave-group.md), which `close` ends.
