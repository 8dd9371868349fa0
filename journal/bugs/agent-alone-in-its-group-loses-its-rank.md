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

Version 2 was not measured. By the kernel's `sched-design-CFS.rst` and `cgroup-v2.rst`, both versions share the CPU between groups by the group's own number: `cpu.shares` in the first, and `cpu.weight` in the second. Kubernetes derives either from the request.

## Why no default mends it

| Default | Why not |
|---|---|
| Request a whole core, which is all that the agent's thread can use | A rollout runs two agent pods on a node. Two such requests never fit a node of two cores, so `helm upgrade` would hang |
| The same, and stop the old pod first | Each upgrade then loses the standby, and a pod that cannot start leaves its node with no agent |
| Choose by the node's size | A DaemonSet has one request for all its nodes, and those may come later |
| The agent writes its own weight | A container's control group is mounted read-only, and it is the pod's that competes |
| A real-time policy | It escapes any quota that an operator has set. `cgroup-v2.rst` also warns that with `CONFIG_RT_GROUP_SCHED` the CPU controller needs all such processes in the root group |
| A priority class | It orders scheduling and eviction, and changes no weight |

The next thing to try is to start each pod with a small request, and to resize it in place once it serves. That needs a real kubelet to test, which no test here has.
