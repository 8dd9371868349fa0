# `up` did not start once a machine had left

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: L4, R13
- Test: `test_up_follows_the_file_and_starts_again_after_machines_have_left`, which without the fixes fails a step earlier
- Cost: none

## How it showed

It exited with 8, and stopped the other agents.

## Cause

It excused an exit only if the file had the machine as retired, and `leave` edits no file.

## Fix

It passes over an agent that exits with 8.
