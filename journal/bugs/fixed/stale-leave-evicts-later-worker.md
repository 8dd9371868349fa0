# A `leave` that had timed out later evicted a worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R14, T3
- Test: `test_the_agent_drops_an_order_once_a_worker_has_opened`
- Cost: none

## How it showed

When the witnesses returned, the next agent left under a running worker.

## Cause

Only the command checked, once.

## Fix

The order says whether it is forced. The command and the agent judge by the same function, `hindrances_to_leaving`, and the agent drops an unforced order once a worker runs.
