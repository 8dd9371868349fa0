# A sender that seldom reads its outcomes can hold up others' messages

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: promise 6
- Test: `Rejecting.ForASenderThatSeldomLooksCostsAnotherOneShortWait`
- Cost: such a sender gets `unknown` for its oldest outcomes

## How it showed

At the least memory bounds, one sender had many messages rejected, and read its outcomes every 1.5 s. Another sender's message to the same receiver waited 16.6 s.

## Cause

A reader whose table of outcomes is full waited for any sender that had learnt of a gap within 2 s. Each look started those 2 s again, so one that looked every 1.5 s held the reader to a tableful for each look, with all other senders' messages behind its own.

## Fix

The reader's stops now add up for as long as the queue has a message from a sender with few gaps or none. At 2 s it waits no more, and the oldest gaps of those with most become `unknown`.

Giving up after 2 s whoever waits was simpler. But a sender that is alone with its receiver harms nobody, and would have lost its exact outcomes.
