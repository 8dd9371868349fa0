# The chart's agent gets under half a core on a busy node

- Rank: 3
- State: fixed
- Found by: a model, reading the chart
- Test: none. It was measured once, with busy loops in control groups of version 1
- Cost: each node sets a core aside for its agent, and not half of one

## Cause

A nice value ranks a thread only within its control group, and the chart's agent is alone in its own. Between pods, only the CPU request counts.
On two cores, beside eight busy loops in a group that had the rest of 2,048 shares:

| The agent's shares | Its nice value | Cores that it got |
|---|---|---|
| 512, as for a request of 500m | 0 | 0.40 |
| 512 | -20 | 0.40 |
| 1,024 | -20 | 0.70 |

## Fix

The chart requests a whole core, which is all that the agent's one thread can use.

The agent cannot raise its own weight: a container's control group is mounted read-only, and it is the pod's that competes. A real-time policy would escape the weights, but also any quota that an operator has set.
