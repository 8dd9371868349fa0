# Lowering `max_state_bytes` drops the larger versions of earlier incarnations without a word

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), as a lead; shown in the simulator by the model that fixed it
- Promises: S24
- Test: `LostCopies.AnEarlierIncarnationsOverALoweredLimitGoesWithAWarning` in tests/sim/lost_copies_test.cpp
- Cost: none

## How it showed

The manual said that an agent with a state over the new limit does not start. With a later, smaller version of that worker, it started, and the earlier incarnation's version was gone.

## Cause

That is meant. Promise 8 keeps a version or a later one of its worker, and a refusal could be ended only by restarting the worker four times. But nothing said so.

## Fix

The agent logs each version that it drops, and the manual says which go.
