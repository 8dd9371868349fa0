# An expired message's knowledge never reaches a worker whose column's last owner was owed a row

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), links and large fleets
- Promises: K14
- Test: `ReusedChannels.AnExpiredMessageTeachesTheNextOwnerThoughTheLastWasOwedARow` in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

A worker never learnt what an expired message would have taught it.

## Cause

The debt to its column's last owner was dropped from the list, but its flag stayed, so no later debt was listed.

## Fix

The flag is cleared with the debt.
