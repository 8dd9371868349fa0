# After a fleet is founded again, an old file writes off running machines of the same names

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the fixes of the clients and the operator's tools
- Promises: R1
- Test: `test_a_file_from_before_the_fleet_was_founded_again_retires_no_machine_of_that_name`
- Cost: as for [workers](old-file-retires-namesake-after-refounding.md)

## How it showed

Three healthy agents exited, in 3 of 3 runs. No state was lost.

## Cause

A joined machine's `edits` began at 0 in every lineage.

## Fix

They begin as a worker's do. A machine that takes over an id goes on from its last owner's, so one that follows a machine of the founding file is told apart only by its `reuses`.
