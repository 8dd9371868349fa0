# The chart's agent gets under half a core on a busy node

- Rank: 3
- State: open
- Found by: a model, reading the chart
- Test: none. It was measured once, with busy loops in control groups of version 1
- Cost: on nodes of over two cores, raise `agents.resources.requests.cpu` to 1

## Cause

A nice value ranks a thread only within its control group, and the chart's agent is alone in its own. Between pods, only the CPU request counts.
On two cores, beside eight busy loops in a group that had the rest of 2,048 shares:

| The agent's shares | Its nice value | Cores that it got |
|---|---|---|
| 512, as for a request of 500m | 0 | 0.40 |
| 512 | -20 | 0.40 |
| 1,024 | -20 | 0.70 |

## What stands in the way

A request of a whole core is all that the agent's one thread can use. But a rollout runs two agent pods on a node, and two such requests never fit a node of two cores, so `helm upgrade` would hang.

The agent cannot raise its own weight: a container's control group is mounted read-only, and it is the pod's that competes. A real-time policy would escape the weights, but also any quota that an operator has set.
The next thing to try is to start each pod with a small request, and to resize it in place once it serves.
