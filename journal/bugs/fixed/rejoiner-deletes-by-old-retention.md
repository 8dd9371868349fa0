# A machine that joined again deleted state by a setting that the fleet had dropped

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R15, R18
- Test: `test_a_machine_that_joins_again_takes_the_settings_that_it_missed`
- Cost: its own edits must be made again, from `fleet.toml.old`

## How it showed

It had left, and every member had dropped `state_retention`. Back under its old id, it was the lowest witness, and removed a worker with its state.

## Cause

It kept the settings of its old file, though it had missed every edit.

## Fix

A machine that joins as a new one takes the member's settings and access, and warns if they differ. It keeps higher memory bounds, since its old workers come back with its name.
