# A late `restore` piles every host's joined workers on the first, and fails once that is full

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: W8
- Test: `test_a_machine_that_joins_again_inherits_no_restored_worker_of_another`, `test_workers_that_the_fleet_has_lost_take_no_room_though_no_machine_has_left`
- Cost: the entry `restored_workers` takes a machine's id, as a join does, and its workers open only with `join`

## How it showed

Three machines had 24 joined workers each. Every disk was lost, and the restore came after `remove_after`. It exited with 3 on two hosts, and 29 workers then found their own machines full of strangers.

## Cause

The workers had been removed for their absence, so each joined the first host that restored it. No machine was written off, so it stayed there.

## Fix

They go to [an entry that stands for no machine](restore-piles-workers-on-leaver.md). At first that was made only where a machine had joined, so that it could take no id that a file might want. But a fleet whose workers join has that trouble with its workers' ids anyway, and the refusal says what to do.
