# `restore` called a joined machine of this host `elsewhere`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W3, W4
- Test: `test_a_machine_that_joined_on_this_host_is_not_called_elsewhere`
- Cost: none

## How it showed

It exited with 0 on the only host, with a state unrestored.

## Cause

It did not look in a joiner's default run folder.

## Fix

It does, and fails for that worker, with the advice to give the file of its machine.
