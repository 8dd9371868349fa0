# `restore` hands other machines' workers to one that has left, which then cannot start again

- Rank: 2
- State: open
- Found by: an independent tester (a model), of the fixes of the operator's tools
- Promises: a machine that has left joins again
- Test: tests/bugs/restore-piles-workers-on-leaver.sh
- Cost: none

## How it showed

A fleet was founded again from a file that lacked twelve joined workers, and restored. A machine that had left then joined, inherited them, and exited for want of `agent_memory`, in 3 of 3 runs. No state is lost.

## Cause

It came with [the fix for restoring orphans](restore-has-no-room-for-orphans.md), which was kept since that bug left a backup unrestorable. `hand_back` gives each worker with no old home to the first written-off machine.

## Fix

None yet. A machine that joins again should not inherit workers that were only parked on it.
