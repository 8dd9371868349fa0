# Stray writes in a worker's own mailbox killed its agent with SIGBUS while the run folder was full

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: A9
- Test: `TroubledQueue.AScribbledChainLeadsTheAgentToNoHole` in tests/sim/queue_trouble_test.cpp
- Cost: the agent allocates send blocks again before it first reads them, 1,024 at a time

## How it showed

173 stray writes among the words that 200 waiting messages had changed ended the agent with status 135.

## Cause

Block numbers from the worker were bounded by the size of the sparse file, and reading a hole of a full tmpfs raises SIGBUS.

## Fix

`UsableBlocks` lets the agent touch only blocks below the worker's extent that it has allocated itself. A handler for SIGBUS was not used, since an agent may run inside a user's program. The test crashed before the fix. The script failed before, and holds now.
