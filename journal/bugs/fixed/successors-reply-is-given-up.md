# A request that a deploy hands to the successor ends `unanswered` while that one works on it, and its reply is thrown away

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages and clients
- Promises: U4, U6, Q2
- Test: `EndingWaits.ARequestThatASuccessorConfirmedWaitsForThatOnesReply` in tests/sim/ending_waits_test.cpp
- Cost: [a hang after a very quick restart](request-to-first-start-still-hangs.md) came back, and is now mended

## How it showed

A request with no deadline lay in the queue during a deploy. The successor confirmed it and worked for 8 s, and the asker was told `unanswered` after 5. No release had this.

## Cause

[The fix for lost replies](lost-reply-hangs-request.md) went by the first incarnation that could have read the request. That was a deliberate guess, and the wrong one.

## Fix

It goes by the last that can have confirmed it: the newest in the first report that is later than its outcome.
