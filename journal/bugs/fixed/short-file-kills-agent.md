# A worker that shortens its mailbox kills the agent

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was stress and guards
- Promises: X6
- Test: `test_an_agent_outlives_a_file_that_a_worker_cuts_short`
- Cost: an agent installs a handler for SIGBUS, also inside a program

## How it showed

The agent died of SIGBUS after a member of `worker_group` had truncated a mailbox.

## Cause

Whoever may write a file may shorten it, and the agent maps it.

## Fix

`CutGuard` handles a SIGBUS within a mailbox or `state` by lengthening that file. The agent then sees zeros, which is a scribble like any other. Every other SIGBUS goes to the handler that was there before. The view is not guarded: the group cannot write it, and zeros there could give wrong answers.

Sealed memory was the first idea. But only a file with no name can be sealed, and a mailbox must outlast both its agent and its worker, with its queue.

The worker whose mailbox was cut cannot open until its agent restarts, as after a scribble on the magic number. A program that installs its own handler later, and passes nothing on, loses the guard.
