# A member that had just started gave a running machine's place away

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R12
- Test: `test_a_member_that_has_just_started_gives_no_machines_place_away`
- Cost: up to 3 s for such a join

## How it showed

The record took the address of a namesake.

## Cause

An agent that had yet to hear a machine took it for off.

## Fix

It lets nobody take a new address until it has listened for 3 s.
