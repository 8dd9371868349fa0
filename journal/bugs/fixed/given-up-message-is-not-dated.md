# `unheard_for` misses a message that arrives after its sender gave it up

- Rank: 2
- State: fixed
- Found by: the simulator, seed 900003784 of 0127566e
- Promises: L3
- Test: `Grounds.AMessageThatArrivesAfterItWasGivenUpIsDatedByItsDeparture`
- Cost: 16 bytes in the answer to an owed row

## How it showed

In the seed, `unheard_for` was 0.33 s too long. In the test it stayed unknown, though another worker had learnt an event.

## Cause

The question about an expired message's fate overtook the message, and the answer was `not_delivered`. The copy then came, and taught its receiver, though it was never read. Its sender had forgotten when it left, and the row that it owed had no news. So [the fix for owed rows](expired-message-is-dated-early.md) did not cover it.

## Fix

The debt keeps the time of departure, and the answer to the owed row says which messages have been accepted.
