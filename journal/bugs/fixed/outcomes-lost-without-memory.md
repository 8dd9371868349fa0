# C: an `outcomes` call that fails with HEARSAY_IO has taken the failures, and the retry erases them

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: M2, B4, X2
- Test: `Allocation.OutcomesThatRunOutOfMemoryTakeNothing` in tests/runtime/allocation_test.cpp
- Cost: none

## How it showed

With about a kilobyte of memory left, `hearsay_worker_outcomes` gave `HEARSAY_IO`. The retry gave nothing, and nor was
the successor told of the three failures.

## Cause

The C call took the ranges and then allocated its answer. `Failures::take` and `Ledger::update` also changed their
records before each `push_back`.

## Fix

Each step allocates first and then cannot fail: the ledger before it reports a channel, `take` before it takes, and the
C call before it asks, converting the ranges in place. The test lets each allocation of the call fail in turn. The test
failed before and passes now. The script and its control hold.
