# A machine whose index is full refuses its own workers' state, so after a new disk it never catches up

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), state
- Promises: U9, S27
- Test: `LoneZone.AMachineWhoseIndexIsFullStillGetsItsOwnWorkersStateBack` in tests/sim/full_stores_test.cpp
- Cost: none

## How it showed

After a new disk, a machine that was alone in its zone never caught up.

## Cause

Copies of its own workers counted against the half of the index that others may fill.

## Fix

Its own are now told by the fleet file. See [the rule](../../rules/room-to-finish-saves.md). The test failed before the fix and passes now, and the script and its control hold.
