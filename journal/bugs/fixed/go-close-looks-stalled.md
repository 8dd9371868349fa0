# Go: a worker is reported as `stalled` while its `Close` waits for handlers

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: O6, A13, A15
- Test: `LongWaits.LookingForUnsettledMessagesShowsLife` in tests/runtime/long_waits_test.cpp
- Cost: none

## How it showed

A Go worker was listed as `stalled` while `Close` waited for its handlers.

## Cause

It polls `has_unsettled`, which showed no life.

## Fix

That is now a call like any other.
