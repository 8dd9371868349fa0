# Two busy event loops take each other's desks for ever, and neither gets an answer

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: O10, S11, O5
- Test: `SharedDesks.ClientsThatSeldomPollDoNotVoidEachOthersAnswersOrHoldUpAQuickOne`
- Cost: slow clients can keep half of the desks from the rest, for twice their gap between polls

## How it showed

Two asyncio programs each gathered 12 fetches while computing in steps of 120 ms. Twenty of the 24 timed out after 10 s, beside an idle agent.

## Cause

A lease ran for 100 ms, and only a poll renewed it. Each client took desks whose answers the other had yet to read.

## Fix

A lease lasts for twice the client's own gap between polls, but only on the first half of the desks, so that a slow client still holds up no other. [The longest waiter](async-fetches-starved.md) was left a desk of that half, which was [a mistake](slow-client-holds-fair-desks.md).
A machine that has only one desk open keeps the short lease, and clients that poll less than once a minute can still rob each other.
