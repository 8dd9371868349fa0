# C++: an `outcomes` call that throws `bad_alloc` has taken its failures, and neither the program nor its successor is told

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M2, M23, M24
- Test: `Allocation.OutcomesThatRunOutOfMemoryTakeNothing` in tests/runtime/allocation_test.cpp
- Cost: none

## How it showed

One allocation failed inside `outcomes`, and neither the retry nor the successor was told of the failure.

## Cause

`Failures::take` marked it as taken before `push_back`.

## Fix

Mended with [the C side](outcomes-lost-without-memory.md), whose test runs through this call. The test failed before and
passes now. The script and its control hold.
