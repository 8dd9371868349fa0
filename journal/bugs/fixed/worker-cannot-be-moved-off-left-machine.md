# The last worker of a machine that had left could not be moved

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R13
- Test: `test_the_last_worker_of_a_machine_that_has_left_can_be_moved`
- Cost: none

## How it showed

`fleet move worker` said that the machine was missing.

## Cause

The edit dropped the machine's line, and then refused its own result.

## Fix

[A joined entry may go](check-after-refuses-own-edit.md).
