# A retirement that was refused is made later, once the worker is back on its old machine

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: R4
- Test: `test_a_retirement_that_was_refused_is_not_made_once_the_worker_is_back`
- Cost: a file that lacks any move of a worker cannot retire it, until `hearsay fleet show` has brought it up to date

## How it showed

A stale file that retired a worker was refused, and stayed installed. The worker later joined that machine again. An unrelated edit, or a restart of the agent, then deleted its state, in 5 of 5 runs.

## Cause

[The earlier fix](with-workers-retires-one-that-moved.md) asked only whether the machines differ. So it took a machine for a stay.

## Fix

A line with fewer `moves` than the record has retires nobody. Moves only rise, so such a refusal lasts.
