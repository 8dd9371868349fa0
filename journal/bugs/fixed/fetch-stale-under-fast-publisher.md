# A fetch misses versions published before the call when the worker publishes in a loop

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S7
- Test: `PublishedState.IsNoOlderThanTheCallThoughItsWorkerPublishesInALoop` in tests/runtime/state_test.cpp
- Cost: A fetch that has waited 2 s for such a version names it as `newer`

## How it showed

About 3 in 1,000 fetches of a worker that published in a loop were older than the call.

## Cause

A read that the worker overwrote was given up in silence, so the answer saw nothing to wait for.

## Fix

Each look at the mailbox notes the newest whole stamp, from both buffers at one instant. Answers and a stop wait until the store has it. One buffer at a time would not do, since the worker can lap the reader in between. The test failed before the fix and passes now, and the script and its control hold.
