# A worker's drain never ended if its agent was stopped first

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: M11
- Test: `KeptFates.OfADrainThatEndsWhileItsAgentIsStoppedOrDeadAreExact` in tests/sim/kept_fates_test.cpp
- Cost: what is on disk when the agent goes for good is not drained, and fails back

## How it showed

A host that shuts down signals the agent and its workers together. With nothing unread, `receive` still waited 15 s after `stop_receiving`.

## Cause

A drain ended only once the agent had seen the stop.

## Fix

It also ends once all has been read, if the agent has stopped or has shown no life for 2 s. For what is on disk, it [waits longer](drain-cut-short-by-agent-restart.md).
