# A joined machine with workers could be retired only with their state

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R16, R19
- Test: `test_a_joined_machine_that_is_gone_is_retired_and_written_off_without_its_workers`
- Cost: none

## How it showed

`fleet retire machine` refused, and offered `--with-workers`.

## Cause

It counted workers that may outlast their machine.

## Fix

It passes over those, and the hint says that the flag deletes saved state.
