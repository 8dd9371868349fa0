# A worker that shortens its mailbox kills the agent

- Rank: 2
- State: open
- Found by: an independent tester (a model), whose part was stress and guards
- Promises: X6
- Test: none
- Cost: none

## How it showed

The agent died of SIGBUS after a member of `worker_group` had truncated a mailbox.

## Cause

Whoever may write a file may shorten it, and the agent maps it.

## Fix

None was tried. It needs sealed memory that is passed to workers, since an agent inside a user's program may install no signal handler.
