# A second edit dropped one that waited for witnesses

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R2, L12
- Test: `test_a_second_edit_keeps_one_that_waits`
- Cost: none

## How it showed

The move of a joined worker was never made.

## Cause

The edit compared each joined line with the file, not with the record.

## Fix

As for [the write-off](write-off-drops-joined-workers.md).
