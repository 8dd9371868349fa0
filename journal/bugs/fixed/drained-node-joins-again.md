# A drained node joins again

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: T3
- Test: `test_the_manuals_way_to_remove_a_node_ends_its_pods_and_starts_no_others`
- Cost: none

## How it showed

The agent's pod was replaced on the cordoned node.

## Cause

DaemonSets tolerate a cordon.

## Fix

The manual taints the node. The test takes that command from the manual, and runs it against the real DaemonSet and eviction controllers. A node that joins again all the same, and is then stopped, [is removed later](daemonset-worker-keeps-nodes-in-fleet.md).
