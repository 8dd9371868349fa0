# `stop_receiving()` after a stop of the ordinary track does not keep urgent messages at their senders

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: Q6
- Test: `EndingWaits.AFullStopAfterAnOrdinaryOneKeepsUrgentMessagesAtTheirSenders` in tests/sim/ending_waits_test.cpp
- Cost: a word in the mailbox's header

## How it showed

After a stop of the ordinary track and then a full one, an urgent message was `not_delivered` just as the successor opened.

## Cause

The agent was told of only the first stop.

## Fix

A later stop clears `spares_urgent`, and the agent acknowledges each track apart.
