# Old copies of a moved worker can bury later saves, once the fleet has been founded again

- Rank: 1
- State: fixed
- Found by: the author of [the fix for a record that lags](lagging-record-buries-saves.md) (a model)
- Promises: S1, S2
- Test: `OldDiskWithoutRecord.BuriesNoSaveIfItsCopiesArePutBackBesideTheNewRecord` and `KeepsItsCopiesAsideWhereTheyOutliveNoSave`
- Cost: none

## How it showed

Every disk was lost, and a worker had moved before that. An old file `copies` was put back alone beside the new founding's record, and a sure fetch gave its version.

## Cause

A copy did not name its founding, so beside a later record it looked like one whose record lagged.

## Fix

From level 8 [it does](../../rules/a-copy-names-its-history.md). [Two cases](unnamed-or-lost-stay-copies-bury-saves.md) were fixed later.
