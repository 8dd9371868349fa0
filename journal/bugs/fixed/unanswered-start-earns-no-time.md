# On a busy narrow link, a message failed as soon as its receiver restarted a second time

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: M7, O1
- Test: `EarlierMessages.ThatWaitForTheirTurnGetANewTimeoutFromEachStart` in tests/sim/earlier_messages_test.cpp
- Cost: A start that only sends earns a message more time, if it ends before that message's turn on its link

## How it showed

A receiver was down for a second when a message was sent, ran for 5.5 s while the message waited for the link, and was then away for half a second. The message was `not_delivered` at once.

## Cause

An earlier fix let only a start that takes messages restart the timeout, and only its answer showed that. A channel that has not had its turn asks nothing, so its first timeout ran on.

## Fix

A start that ends before anything has left for it counts as one that would have taken the message. The test failed before the fix.
