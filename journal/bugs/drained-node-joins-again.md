# A drained node joins again

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: T3
- Test: none
- Cost: none

## How it showed

The agent's pod was replaced on the cordoned node.

## Cause

DaemonSets tolerate a cordon.

## Fix

The manual now [taints the node](daemonset-worker-keeps-nodes-in-fleet.md). That has not run on a cluster.
