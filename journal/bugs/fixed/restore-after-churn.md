# The state of a worker whose machine has left cannot be restored

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_the_state_of_a_worker_whose_machine_has_left_is_restored`
- Cost: none

## How it showed

Every host said to run `restore` on a machine that no longer existed.

## Cause

A worker keeps its last machine until it joins elsewhere, and only that machine restored it.

## Fix

It joins on the first host that restores it.
