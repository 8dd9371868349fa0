# A worker whose first version cannot be saved yet is removed as one that never published

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R15
- Test: `WatchedAbsenceOfThree.SparesOneWhoseFirstVersionCannotBeSavedYet`
- Cost: none

## How it showed

With one machine of three down, a fetch gave the state, and 10 s later the worker was retired.

## Cause

The janitor took the lack of a set for the lack of a version.

## Fix

It asks the worker's machine too. [Only watched absence counts](../../rules/absence-is-watched.md).
