# A pause of 9 s around a move broke a channel's order, though `delivery_timeout` was ten minutes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: B4
- Test: `Moved.ItsSuccessorWaitsForAnOldHomeThatIsPausedWithinTheTimeout` in tests/sim/moved_workers_test.cpp
- Cost: A successor waits for the timeout again, unless the old machine is written off

## How it showed

A receiver and its agent were paused, and the receiver was moved. The successor read message 2. On waking, the old incarnation read message 1.

## Cause

[An earlier fix](failover-waits-for-dead-machine.md), never released, gave up a moved receiver's old machine after 5 s at any timeout. A long timeout had been the one setting that kept the order through such a move.

## Fix

Only a machine that is written off is given up before the timeout. The test failed before the fix. After the timeout [the order cannot be kept](moved-receiver-reads-out-of-order.md).
