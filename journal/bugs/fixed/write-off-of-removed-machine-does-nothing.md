# The write-off of a removed machine did nothing

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R5, L12
- Test: `test_a_joined_machine_that_is_gone_is_retired_and_written_off_without_its_workers`, which without the fixes fails a step earlier
- Cost: none

## How it showed

The command reported success, but the machine's worker could not open elsewhere.

## Cause

The edit dropped the very line that it had changed.

## Fix

As for [joined workers](write-off-drops-joined-workers.md).
