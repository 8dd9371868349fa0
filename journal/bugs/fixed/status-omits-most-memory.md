# `status` and the metrics leave out most of the memory that `agent_memory` covers

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), as an operator
- Test: `cli.test_memory`
- Cost: once a second, the watcher's thread looks at each file of the run folder

## How it showed

With 32 idle workers, `status` said 17 MiB of 256, while the run folder held 202. The figure was the process's resident size, which has only the shared pages that the agent itself has touched.

## Fix

`resident_bytes` is now the process's unshared pages and all that the run folder has allocated. A second metric would have left every installed alert and dashboard comparing the wrong figure with the bound.
A run folder that is not a tmpfs has its touched pages counted twice.
