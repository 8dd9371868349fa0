# Another fleet's agent destroyed spilled queues

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: N8
- Test: `test_another_fleet_keeps_the_spilled_queues_aside`
- Cost: none

## How it showed

Queued messages failed after another fleet's short visit to the state folder.

## Cause

`spill` was not among what is moved aside.

## Fix

It is moved aside, and back.
