# After a blackout and a later recovery, a sound disk exits with 8, and its advice loses the only copy

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), before any release had it
- Test: `MovedAmongNine.ADiskThatMissedABlackoutAndARecoveryNeedsNoOperator`
- Cost: none

## How it showed

A moved worker's machine stayed off through a blackout, a recovery and a fail-over. No disk was rolled back. It returned with the only copy, exited with 8, and advised moving its folder aside.

## Cause

[Seams](../../rules/two-histories-share-only-the-record.md) brought it in. A copy is suspect if the record beside it lacked its stay, but the scan may end after that record is replaced. We stood in for that test with "the worker has been edited since", and took the extra questions for harmless. They were not: the advice was written for another case.

## Fix

The agent notes each moved worker's stay as it starts, until its scan ends, and asks only about a copy beyond that. This question now has its own advice, which keeps the copy unless witnesses were restored.
