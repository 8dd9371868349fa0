# A reliable `freshest` names a worker that never existed as `lost_reader`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), every promise
- Promises: A8, K1
- Test: `NextOwner.AndTheOneAfterLeaveALostReaderItsId`
- Cost: Send counts in standings have 48 bits

## How it showed

After two reuses of its column, the `lost_reader` was worker 4294901762.

## Cause

Its id was worked out from its incarnation, and the view knows only the last two owners.

## Fix

A holding has its whole id. Leaving such a reader out would have hidden that the message was read. [The rule](../../rules/tables-name-their-owner.md) has the rest.
