# `leave` took a removed run folder for success

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R13
- Test: `test_a_run_folder_that_is_removed_is_no_success`
- Cost: none

## How it showed

It exited with 0 when `up` was stopped, and the machine was still a witness.

## Cause

It took the absence of its order for the agent's word.

## Fix

The agent writes that it has left into its lock file, which the command holds open.
