# While a move has reached only one host, `restore` leaves the worker to the other on both

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the operator's tools, as a lead
- Promises: U12, U14
- Test: `test_a_moved_worker_is_not_left_to_a_host_that_has_not_heard_of_the_move` in tests/cli/test_restore_hosts.py
- Cost: With moved workers, `restore` waits for one report from their machines

## How it showed

The old machine had the file that moved a worker away, and the new one did not. On the old one `restore` said `elsewhere` and exited with 0, though the other's file leaves that worker to the old one.

## Cause

Each host went by its own fleet file alone.

## Fix

The host with the older file cannot know. The one with the newer file now waits until the new machine, if it is heard, reports that worker, and otherwise says `failed`. The test failed before.
