# Stopping the urgent track and then the ordinary one does not keep urgent messages at their senders

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages and clients
- Promises: Q6
- Test: `EndingWaits.AnOrdinaryStopAfterAnUrgentOneKeepsUrgentMessagesAtTheirSenders` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

One thread stopped the urgent track, and then another the ordinary one. A later urgent message was `not_delivered`, though a successor opened at once.

## Cause

The agent cannot refuse the urgent track alone, and the first stop was forgotten. [The fix for the other order](second-stop-fails-urgent-messages.md) missed that.

## Fix

It is remembered, and the second stop then covers both tracks.
