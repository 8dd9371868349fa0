# A full machine was never safe to stop

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: R23
- Test: `test_a_machine_with_no_room_for_one_worker_follows_the_others`, whose last step was not run without the fix
- Cost: none

## How it showed

It said no for as long as it had no room for all of the fleet.

## Cause

[The new question](safe-to-stop-before-retirement-is-made.md) took every doubt about names, also that about workers alone.

## Fix

It passes over that one.
