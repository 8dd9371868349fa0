# A request to a dead server stays open for as long as its asker gets 40 kB replies from anyone else

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the last fixes
- Promises: U4
- Test: `EndingWaits.ARequestToADeadServerFailsAmidAnothersLargeReplies` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed, and its cause

**Part** Messages (requests).

**Takes** One ordinary fault: a server confirms a request with no deadline and is killed, while the asker gets ten replies of 40 kB a second from a healthy worker, one at a time.

**Promise** U4, and docs/reference/messages.md: it is `unanswered` once "its reader has been gone or out of reach for `delivery_timeout`".

**Seen** Still open 25 s after the kill, and `Unanswered` 5.3 s after the other replies stop: 2 of 2. The control, with replies of 20 kB, is `Unanswered` 5.3 s after the kill.

**Cause** (read) `Endpoint::take_replies` sets `replies_may_wait_` for a single reply of half the largest payload. `end_hopeless_waits` then counts none of that review's 200 ms, for any server.

**The finder's idea for a fix** Not tried: leave out only the time for which the queue can have been crowded, which is since the last `take_replies`, and not the whole gap between reviews.

## Fix

The guess from the sizes of replies is deleted. The agent knows whose replies wait for room, and notes that in each one's contact. Only that server's clock stands still.

The finder's idea would still have hung beside replies that come back to back.
