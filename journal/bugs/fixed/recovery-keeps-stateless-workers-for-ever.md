# After `fleet recover`, joined workers that never published are never removed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the record and membership
- Promises: R15
- Test: `WatchedAbsenceOfThree.EndsAWorkerWhoseSetARecoveryMadeOfNothing`
- Cost: none

## How it showed

With `remove_after` at 5 s, the worker was still there 30 s after it closed.

## Cause

A recovery gives every worker a set, which the janitor took for a version.

## Fix

It reads the set. [Only watched absence counts](../../rules/absence-is-watched.md).
