# A restart of its agent ended a drain early, with a false `empty`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: M11
- Test: `KeptQueue.IsDrainedWholeThoughItsAgentRestarts` in tests/sim/kept_queues_test.cpp
- Cost: if the agent has gone for good, a drain with messages on disk takes `delivery_timeout` to end

## How it showed

A worker drained 50,000 spilled messages while its agent was away for a second. `receive` said `empty` after 2,177, the worker closed, and the rest failed back. No release had this.

## Cause

The fix for a drain that hung gave up on the disk as soon as the agent had stopped, and called that drained.

## Fix

`empty` means that nothing is left. A drain waits `delivery_timeout` for an agent to read the disk, and then fails with `no_agent`.
