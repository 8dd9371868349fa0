# While the lowest witness restarts, the next deletes saved state by its own `state_retention`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the record and membership
- Promises: R15, R16, S1
- Test: `WatchedAbsence.IsJudgedByTheLowestWitnessEvenWhileThatRestarts`
- Cost: no state is deleted while the lowest witness is down

## How it showed

m0 had a retention of 24 h. During its restart of 4 s, m1 deleted the state.

## Cause

Every agent counted by its own settings, and acted as soon as it led.

## Fix

[Only watched absence counts](../../rules/absence-is-watched.md).
