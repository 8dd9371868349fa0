# examples/coordinator.cpp calls saved state lost that is only out of reach

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: S4, S5, B8
- Test: `test_the_coordinator_waits_for_a_state_that_is_out_of_reach` in tests/cli/test_examples.py
- Cost: none

## How it showed

A dead worker's three keepers were down for 14 s. The coordinator said `lost the state`, and never looked again.

## Cause

It took `out_of_reach` and `timed_out` as it did `empty`.

## Fix

It gives up only while the fetch says `empty`, or that the worker is retired. A fetch that timed out gets twice as long the next time.
