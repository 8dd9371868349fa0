# A request to a dead reader stays open while its successor sends the asker large replies

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the newest changes to messages
- Promises: U4
- Test: `EndingWaits.ARequestToADeadReaderFailsAmidItsSuccessorsLargeReplies` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

A server confirmed a request with no deadline, and was killed. Amid its successor's replies of 40 kB, the request was still open after 40 s.

## Cause

[A reply that lacks room](large-replies-keep-dead-request-open.md) stopped the clock for its worker id, whichever incarnation had sent it.

## Fix

Replies come in order. So once a later incarnation's has come, no waiting one stops an earlier reader's clock.
