# A message that expired before it reached the queue taught nothing, though the manual said that its knowledge arrives all the same

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), core
- Promises: K34
- Test: `ExpiredUnsent.*` in tests/sim/owed_rows_test.cpp, and the simulator's check `untaught`
- Cost: A row for each such channel, up to four times a second. The promise excepts a sender whose machine reboots first, or that is moved or retired

## How it showed

A message with 0.3 s to live was sent during a cut. It was `not_delivered`, and its receiver never learnt what the sender knew.

## Cause

Only runs of messages carried knowledge, and this message never left.

## Fix

A channel that gives up an expired message now owes its receiver the sender's row. One bit in the mailbox says so, and outlasts the agent. A later message that is accepted pays the debt. Otherwise the row goes by itself, until it is acknowledged.
The receiver merges it as it would that of a message which expires in the queue, and sets `entries_cut` on its next message. It does not count as an acceptance for `unheard_for`, since it may teach nothing: the holder's claim shows it, as after a query.

This page first called the bug impossible, and the promise was narrowed to messages that had reached the queue. The proof, which a second model checked, covers only a lost sender:

1. Cut the sender's machine off, let its worker learn a new stamp, and send a message that expires in the cut. No byte leaves, so only that machine has the stamp.
2. Reboot it before the cut heals. Messages are not durable, so what is left is the same as in a run in which the message was never sent.
3. The receiver cannot tell those two runs apart. In the second it must not learn the stamp, by promise 1. So it does not learn it in the first.

The debt of a moved or retired sender ends with its mailbox, after two timeouts. To keep that would [hold up new workers](paused-reader-blocks-new-workers.md).
