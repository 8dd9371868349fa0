# `restore` hands other machines' workers to one that has left, which then cannot start again

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the fixes of the operator's tools
- Promises: a machine that has left joins again
- Test: `test_a_machine_that_joins_again_inherits_no_restored_worker_of_another`
- Cost: `hearsay fleet show` may list a removed machine, `restored_workers`, until its workers have opened elsewhere

## How it showed

A fleet was founded again from a file that lacked twelve joined workers, and restored. A machine that had left then joined, inherited them, and exited for want of `agent_memory`, in 3 of 3 runs. No state is lost.

## Cause

It came with [the fix for restoring orphans](restore-has-no-room-for-orphans.md), which was kept since that bug left a backup unrestorable. `hand_back` gives each worker with no old home to the first written-off machine.

## Fix

A worker goes back only to its own machine, or where no machine will come again: to a fleet file's that is written off, or to `restored_workers`. That entry is added as removed, which is the state of any machine that joined and left, so no format changes and its id is reused once it is empty.
It is made only in a joinable fleet, and also ends [a limit](late-restore-fills-first-host.md).

| Option that lost | Why |
|---|---|
| Hand back only to the worker's own machine | The rest fill the first host, which was [the earlier bug](restore-has-no-room-for-orphans.md) |
| Mark parked workers, and let no machine inherit those | A fleet file has no such mark, so the next founding would lose it |
