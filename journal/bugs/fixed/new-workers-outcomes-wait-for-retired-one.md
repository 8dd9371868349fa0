# A receiver settles a new worker's messages as if they were a retired worker's

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), every promise
- Promises: I1, M17, Q9
- Test: `ReusedChannels.AManualConfirmCoversOnlyItsOwnSender` in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

A `manual` confirm of a new worker's message also settled one of its column's last owner.

## Cause

`Unconfirmed` went by column.

## Fix

It goes by public id, as part of [the rule](../../rules/channels-end-with-their-worker.md).
