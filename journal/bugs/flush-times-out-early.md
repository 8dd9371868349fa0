# `flush` can time out before its deadline while another thread reads outcomes

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise I8 (api.md): "A call never times out early." `flush` fails with `timed_out` only at its deadline.

Steps: one thread of w0 waits for the outcome of a message to w1, which is slow. Four others each send a burst to w2, which rejects every other message, then
`flush` for 2 s, and read `outcomes`. For 30 s no flush may give `timed_out` in its first second. CONTROL=1 has only one such thread.

## Cause

Cause (read): src/client/closing.cpp, `SeatedWorker::flush`. Its wait also ends when a channel is full of unread failures, and `Ledger::verdict`
finds out why only afterwards. Now that the lookout makes a follower's attempt (`Waiters::serve`), the lock is free between the two. If `outcomes`
comes just then, the channel is neither settled nor full, and that is taken for "the deadline passed".
