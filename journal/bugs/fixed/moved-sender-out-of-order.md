# A moved sender's old message arrives after its newer one, once the receiver has moved or rebooted

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: B4, M1, M5
- Test: `Moved.ItsOldMessageDoesNotFollowANewOneToAReceiverThatHasMovedToo` in tests/sim/moved_workers_test.cpp
- Cost: A moved sender's message that is still under way may fail, if its receiver has had none from it

## How it showed

A sender was moved while its agent was down with a message unsent. The receiver read the successor's message, moved too, and then read the old one.

## Cause

Only the mark in the receiver's mailbox kept the order, and a new mailbox has none.

## Fix

Such a mailbox tells an earlier stay that its successor has overtaken it. We first answered `forgotten`. That left the channel refused for good where the worker had moved back, which 2 of 200 seeds showed. See [the rule](../../rules/moves-is-a-fence.md). The test failed before the fix and passes now, and the script and its control hold.
