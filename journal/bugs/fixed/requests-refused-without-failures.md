# Urgent messages and requests are refused though none has failed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M33
- Test: `Requesting.NoneIsRefusedForOutcomesThatAreAllDelivered` and `Requesting.NoneIsRefusedForRequestsThatFailed` in tests/runtime/requests_test.cpp
- Cost: past 18,000 unread outcomes, a delivered range may span requests that were confirmed

## How it showed

A worker sent an urgent message and a request in turn, and called `flush` but never `outcomes`. From round 4,097 both were refused with `outcomes_unread`, while `flush` still succeeded. A worker that made only requests, of which half were rejected, also got that error at times. There it passed by itself.

## Cause

The ledger remembers each run of requests until the outcomes around it are read, and refuses urgent sends past `kMostRequestRuns`. Delivered outcomes hold those runs as failures do.

## Fix

Before it refuses a send on a side track, the ledger takes in that track's outcomes itself. Which numbers were requests takes a bit each, so no bounded memory can keep that for a program that never reads. Past 18,000 unread outcomes, delivered ranges are therefore joined across requests. Numbering requests apart would avoid that, but a successor could then not name its predecessor's failed messages.
