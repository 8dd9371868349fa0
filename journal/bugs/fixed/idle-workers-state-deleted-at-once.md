# With `state_retention` set, an idle worker loses its saved state within seconds of its death

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R15, R24, S1
- Test: `WatchedAbsence.OfAnIdleWorkerBeginsWithItsDeath`
- Cost: removals come up to two tenths of `remove_after` later

## How it showed

With a retention of 20 s, the state was gone 1.6 s after a kill.

## Cause

The janitor counted from the worker's last call, and not from its death.

## Fix

[Only watched absence counts](../../rules/absence-is-watched.md).
