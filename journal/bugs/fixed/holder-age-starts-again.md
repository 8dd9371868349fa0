# A holder's `age` falls back to zero when a message that had waited leaves with the same stamp

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A4
- Test: `Recalling.AnEventDoesNotGrowYoungerWhenAMessageThatWaitedLeavesWithIt`
- Cost: A holder's `age` counts from when the event was made. So it is longer by a message's wait at its sender, or by the time before a query, and by up to a tick. It is unknown for an event from before the subject's agent started

## How it showed

An entry with the same stamp had the age 3.5 s, and a second later 1.0 s.

## Cause

A stamp was dated by when it first left in a message, though a query may have taught it before.

## Fix

It is dated by when it was made. [The rule](../../rules/unknown-is-not-never.md) has the rest.
