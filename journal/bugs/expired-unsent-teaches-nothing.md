# A message that expires before it reaches the queue teaches nothing, though the manual said that its knowledge arrives all the same

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), core
- Promises: K34
- Test: tests/bugs/expired-unsent-teaches-nothing.sh, expected to fail
- Cost: the promise is narrowed to messages that reached the queue

## How it showed

A message with 0.3 s to live was sent during a cut. It was `not_delivered`, and its receiver never learnt what the sender knew.

## Cause

Only runs carry knowledge, and this message never left.

## Fix

K34 as it stood cannot be kept by any protocol. A second model checked that:

1. Cut the sender's machine off, let its worker learn a new stamp, and send a message that expires in the cut. No byte leaves, so only that machine has the stamp.
2. Reboot it before the cut heals. Messages are not durable, so what is left is the same as in a run in which the message was never sent.
3. The receiver cannot tell those two runs apart. In the second it must not learn the stamp, by promise 1. So it does not learn it in the first.

A disk would not help: lose it in step 2, or never heal the cut. Nor can the sender be spared the `not_delivered`, since expiry is promised without the receiver's help.

That proves less than this page first claimed. **The script's own case, a cut that heals with both machines intact, could be mended**, by a run with no message that carries the row.
The first argument against that, that no row may rise without a message, is wrong: a message that expires in the queue does just that.
It was not built. It needs a new kind of run, with its own acknowledgement, its own mark in the mailbox and its own rule for `news`. A program could still not rely on it, since no outcome would say whether or when it came.
The next message of the channel brings all of that knowledge, by promise 2.
