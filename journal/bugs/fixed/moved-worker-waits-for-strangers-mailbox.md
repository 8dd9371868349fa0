# A worker that moves to a machine where its column's last owner ran cannot open there

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the record and membership
- Promises: R6, R7
- Test: `ReusedChannels.TheNextOwnerMovesToTheLastOnesMachineAtOnce` in tests/sim/reused_channels_test.cpp
- Cost: a sender that is cut off until then hears `unknown` of what the retired worker had not read

## How it showed

A worker moved to a machine where its column's last owner had run, and could not open there while that one's evicted process lived.

## Cause

The old mailbox was kept while it was locked, and for twice `delivery_timeout`.

## Fix

It goes as soon as the next owner is placed there, by [the rule](../../rules/channels-end-with-their-worker.md). The old process keeps its own mapping, and also checks that its permit is still its own.

The new worker still waits while the old mailbox has messages that have yet to leave, and the log now says so. Dropping those would lose them.
