# The chart's stop hook did not wait for a worker's drain

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: T2, T3
- Test: `test_it_waits_for_a_worker_that_drains`
- Cost: a refusal takes 2 s, and the hook 10 s on a node whose workers stay

## How it showed

The agent stopped under a draining worker, whose successor could never open.

## Cause

`leave` refused at once for any open worker.

## Fix

It waits, within its timeout, for one that has called `stop_receiving`, and gives any other 2 s to do so. That alone was too little for the pipeline's aggregator, so the hook also tries five times.
