# `flush` can time out before its deadline while another thread reads outcomes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiting.AFlushThatAnotherThreadHasEndedDoesNotTimeOut`
- Cost: none

## How it showed

Promise I8 (api.md): "A call never times out early." `flush` fails with `timed_out` only at its deadline.

Steps: one thread of w0 waits for the outcome of a message to w1, which is slow. Four others each send a burst to w2, which rejects every other message, then `flush` for 2 s, and read `outcomes`. For 30 s no flush may give `timed_out` in its first second.

## Cause

A flush also ends when a channel is full of unread failures, and found out why only afterwards. Once the lookout made its attempt, the lock was free in between. After an `outcomes` there, the channel was neither settled nor full, which was taken for the deadline.

## Fix

The attempt that ends the wait makes the verdict too. The other waits that a lookout can end already kept what they had seen.

Each test that is named above was seen to fail on 0b717b7d.
