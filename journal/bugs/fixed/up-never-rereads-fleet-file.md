# After a passing read error, `hearsay up` never takes up a changed fleet file

- Rank: 3
- State: fixed
- Found by: the model that fixed the operator's tools, from a reader's lead
- Promises: see below
- Test: `test_up_reads_the_fleet_file_again_after_a_passing_error` in tests/cli/test_operations.py
- Cost: A file that stays bad is read every 2 s

## How it showed

`up` had no free descriptor for a second, in which a machine was added. It never started that machine's agent, though the manual says that it does. The dashboard and `receive` learn names in the same way.

## Cause

`Names::reload` noted the file's version as read, although reading had failed.

## Fix

It tries again after a failure, as agents do. The test failed before.
