# After two recoveries from one backup, the other history's older version wins as sure

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Test: `FromOneBackup.ASaveAfterTheSecondRestoreOvertakesAMoveAfterTheFirst`
- Cost: none

## How it showed

A fleet of three was recovered from one disk's backup. A fourth machine joined, and a worker moved there and saved. With that off, the fleet was recovered from the same backup again, and the worker saved. The fourth returned, and the operator ran the recovery that the log advised. Every fetch then surely gave the first try's older version.

## Cause

"Has saved since" compared the worker's count of recoveries with that of the returning record. Both tries had one.

## Fix

There is one test, `Evidence::has_saved_since`. It finds the last lineage that both records have been in, and asks whether the worker had a writer after that.

A copy's label has only the count, and no room for a lineage. A disk that has lost its record too therefore [stops and asks](../../rules/two-histories-share-only-the-record.md), from level 9.

## Why the simulator missed it

Its operator never goes back to one backup twice.
