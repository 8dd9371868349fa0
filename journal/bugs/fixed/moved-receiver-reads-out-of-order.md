# A receiver that is moved while its machine is cut off, or has no agent, can read an old message after its successor has read a later one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: B4, M1
- Test: `test_a_moved_worker_opens_only_once_its_old_process_is_evicted` in tests/cli/test_one_file.py
- Cost: A move off a dead machine takes `--force` or `take_over`

## How it showed

Message 1 waited in a worker's queue. Its machine was cut off, and the worker was moved. The sender was told `unknown`, and the successor read message 2. A second later the old incarnation's `receive` returned message 1. A stopped agent or a pause does the same as a cut, if it outlasts `delivery_timeout`.

## Cause

Only the old machine's agent can evict a worker, and a queue is read with no lease.

## Fix

The successor waits for the old machine's release. The argument below stands: what parts B from C is now the operator's word.

## Why it was thought impossible

None keeps the other promises. Take three runs, each with message 1 in the queue:

| Run | What is promised |
|---|---|
| A. The machine is cut off, and nobody is moved | Its worker reads message 1, however late: queues survive a cut |
| B. The machine dies, and the worker is moved | The successor gets message 2 |
| C. The machine is cut off, and the worker is moved | |

The old machine sees the same in A and C, and all others see the same in B and C. So in C both are read, in whichever order the two programs ask.
A lease on reading would end A: no worker could read during a cut, or while its agent is down. Waiting for the old machine would end B, which is what a move is for.
With only the agent stopped, the worker could look at its own machine's fleet file. But the file need not be there, so that would not remove the case.

Each incarnation by itself reads in order, no message is read twice, and the outcome `unknown` is true. Where the old machine knows of the sender's move, [it now refuses that sender's old messages](stale-mark-admits-moved-sender.md).
