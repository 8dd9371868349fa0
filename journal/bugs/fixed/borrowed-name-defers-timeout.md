# While a command kept borrowing an absent worker's name, messages to that worker never timed out

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M2, M11
- Test: `EarlierMessages.WaitNoLongerForStartsThatOnlySend` in tests/sim/earlier_messages_test.cpp
- Cost: none

## How it showed

`hearsay publish --as w1` ran each second, with a timeout of 2 s. A message to w1 had no outcome after 30 s.

## Cause

Every new incarnation restarted the timeout. Since [borrowed names take no messages](borrowed-name-fails-waiting-messages.md), that was no longer progress.

## Fix

The timeout restarts only once the new incarnation has answered with anything but `stopping`. One that only sent answers so even after it has ended.
