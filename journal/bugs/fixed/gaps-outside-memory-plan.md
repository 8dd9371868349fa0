# The memory for gaps was outside the agent's plan

- Rank: 3
- State: fixed
- Found by: the model that fixed messages, from a reviewer's suspicion
- Promises: B5
- Test: `UnlearntGaps.OnAFullDiskStayWithinTheLeastBound` in tests/sim/gap_bounds_test.cpp
- Cost: they have [a fixed budget](../../tables-of-outcomes.md)

## How it showed

In the simulator, 400 receivers each had one gap of each of 400 senders. That took 49 MiB, which no budget counted.

## Cause

Each channel whose sender has yet to learn of a gap takes about 310 bytes, beside the gaps themselves.

## Fix

That memory is now a commitment, as contacts beyond the plan are: the plan is made again with it, and the other budgets give way. The test failed before the fix.
Where they have nothing to give, [it still comes on top](least-bound-has-no-room-for-backlogs.md).
