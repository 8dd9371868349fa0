# A DaemonSet's worker keeps its node in the fleet

- Rank: 2
- State: open
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: T3
- Test: none
- Cost: none

## How it showed

Nodes that were removed as the manual said never left, until no answer was reliable.

## Cause

A drain spares such workers, so the stop hook refuses.

## Fix

The manual now has a `NoExecute` taint end them together with the agent, and `leave` [gives them the time](drain-with-agent-strands-worker.md). That has not run on a cluster, and a node that is removed in the old way still stays. A fix would stop counting an agent that stopped in order towards a wide outage.
