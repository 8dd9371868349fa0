# An empty disk could not join under the name of a machine that was just retired

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R12, R18
- Test: `test_an_empty_disk_joins_under_the_name_of_a_machine_that_was_just_retired`
- Cost: it waits until the fleet has done with the old machine, or that is written off

## How it showed

Its agent exited with 8 at every start, and asked for an empty state folder.

## Cause

It was let into the retired entry and then removed. From then on it had a record, and so passed for the machine that the operator had dismissed.

## Fix

The member that it asks first removes the old entry, and the next try joins as a new machine.
