# A crashed sender's successor was told `unknown` for thousands of messages, if the receiver had closed and one more message waited

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), later fixes to messages and state
- Promises: M10, M19
- Test: `KeptFates.OfACrashedSenderGiveWayOnlyToASuccessor` in tests/sim/kept_fates_test.cpp
- Cost: none

## How it showed

Of 15,000 confirmed and 15,000 expired messages, 9,535 of each were `unknown`. The fix of [crashed-senders-messages-stall](crashed-senders-messages-stall.md) brought this in.

## Cause

Fates past the log gave way so that the waiting message could move on, also when the receiver had no successor to move to. They could also overwrite the newest run in the channel's ring.

## Fix

They give way only to a successor that runs and is in reach, and as a run of their own. Promise 4 now says so. The test failed before the fix. The script failed before, and holds now.
