# examples/coordinator.cpp says "lost the state" while a reliable `freshest` names a running keeper

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: B8
- Test: `test_the_coordinator_asks_a_keeper_again_that_was_away` in tests/cli/test_examples.py
- Cost: while any other worker is stalled or unheard, no state is called lost

## How it showed

The only keeper's agent was away for 7 s, so the one question failed. The coordinator gave up at 10 s.

## Cause

It asked each keeper once, and took no answer for "I lack it".

## Fix

It asks in rounds, and leaves out only those that have said so. A state is lost after 10 s in which it is unpublished, no other keeper is named, and no worker is silent that may come back.
An answer from a runner-up says that a newer state may be out of reach. The test failed before.
