# examples/coordinator.cpp never recovers a life that began and ended between two of its looks

- Rank: 2
- State: fixed
- Found by: the model that fixed the clients, from a lead
- Promises: B8
- Test: `test_the_coordinator_recovers_a_life_that_began_and_ended_while_it_did_not_look` in tests/cli/test_examples.py
- Cost: none

## How it showed

A worker crashed twice while the coordinator was paused. It reported on the first life alone.

## Cause

It compared the present incarnation with the last that it had seen, and ignored those between.

## Fix

It also recovers each start that the watch names and that is over, and each life between the two that `freshest` gives as `earlier`.
