# A few seconds without its agent remove a stalled worker

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the record and membership
- Promises: R15, R24
- Test: `WatchedAbsence.OfAStalledWorkerDoesNotBeginBeforeItsAgentStops`
- Cost: removals come up to two tenths of `remove_after` later

## How it showed

After a restart of 4 s, with both settings at 10 s, an open worker was evicted and its state deleted.

## Cause

Once its machine was unheard, the janitor counted from the worker's last call.

## Fix

[Only watched absence counts](../../rules/absence-is-watched.md).
