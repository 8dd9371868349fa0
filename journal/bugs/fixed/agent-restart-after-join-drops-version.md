# An agent that restarts just after a join in a reused column drops that worker's version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), disks and power loss
- Promises: S3, S4, S6, S15
- Test: `ReusedColumn.SavesThoughItsAgentRestartsWithTheLastOwnersRecord`
- Cost: none

## How it showed

With all six machines up, the version was not saved in 8 s, and a fetch said surely `empty`.

## Cause

It is [the version that was filed under the last owner](version-filed-under-last-owner.md), which the simulator found too.

## Fix

That page has the fix and its test, with which the tester's script holds. A fetch now also starts again if the column's owner or machine changes while it runs.
