# A dead sender stalls a drain past the timeout, and healthy senders' messages fail

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: I1, M16
- Test: `Rejecting.ASenderOutOfReachHoldsUpNoDrainOrOtherSenderForLong` in tests/sim/rejections_test.cpp
- Cost: a cut of over 2 s can cost outcomes during a drain that fills the table

## How it showed

A drain with 50,000 rejections for a dead machine took 7.1 s, and ten messages that waited for the successor timed out. No release had this.

## Cause

[The longer wait](../../rules/wait-before-blurring.md) saw only others' unread letters, and during a drain those wait at their senders. It also began afresh for a machine that had long been unheard.

## Fix

A stopping queue waits only 2 s. So does any queue for a machine that has been unheard for longer than the timeout. Without either rule, the test fails.
