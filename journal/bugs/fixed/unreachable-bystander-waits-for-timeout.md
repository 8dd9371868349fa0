# A reader stands still for the whole timeout, with another sender's messages in its queue

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: I1, M16
- Test: `Rejecting.ASenderOutOfReachHoldsUpNoDrainOrOtherSenderForLong` in tests/sim/rejections_test.cpp
- Cost: a cut of over 2 s can cost outcomes where it hides both a sender that fills the table and one with few gaps

## How it showed

A machine with two senders died. The reader rejected 50,000 messages of one, and then gave nothing for 42 s at a timeout of 40. No release had this.

## Cause

[The longer wait](../../rules/wait-before-blurring.md) at first counted a sender as held up only if it was in reach.

## Fix

That condition is deleted. Queued messages can expire wherever their sender is. With it put back, the test fails.
