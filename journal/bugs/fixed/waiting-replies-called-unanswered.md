# Replies that only wait for the asker's room are called `unanswered`, once their servers have closed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages and clients
- Promises: U4, M12
- Test: `SlowAsker.GetsEveryReplyOfServersThatHaveEnded` in tests/sim/ending_waits_test.cpp
- Cost: [a hang beside large replies](large-replies-keep-dead-request-open.md), which is now mended

## How it showed

24 servers replied with 60 KB and closed. An asker that looked once a second got 14 replies, and then `unanswered` for the rest. No release had this.

## Cause

[The fix for lost replies](lost-reply-hangs-request.md) counted time in which the asker's own queue had no room.

## Fix

Time counts only while that queue is under a quarter full, and starts again with each reply to a request that is in doubt.
