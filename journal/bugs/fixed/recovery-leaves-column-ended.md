# After a recovery that lacked a retirement, the machines that return deny the saved state of the column's present worker

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S2, A13
- Test: `LostRetirement.DoesNotEndTheWorkerThatNowHasTheId`
- Cost: none

## How it showed

A job joined and retired unknown to two machines, and the fleet was recovered from those. Another worker got its id, moved and saved. The other three then answered `empty` until they rebooted: 3 of 3.

## Cause

`ColumnOwners` only raised what the view shows of a column, since an agent that restarts may have an earlier record. A returning agent first showed its old record's end of that owner. The recovered record's living owner ranked lower, so its later incarnations passed for a stranger's.

## Fix

The view follows the record in both directions, unless the record has regressed or lacks the column. Where the count of reuses falls too, the agent already starts afresh.
