# A message that expires at its sender, behind a full queue, teaches its receiver nothing until that reads

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to messages
- Promises: K34
- Test: `tests/bugs/full-queue-withholds-expired-knowledge.sh`, expected to fail
- Cost: none

## How it showed

A receiver ran but did not read, and its queue was full. 8 s after a later message to it had expired, it knew nothing of what that would have taught. It did once it had read its queue.

## Cause

A row is owed only when its message gets its outcome, and that waits for the outcomes of the earlier ones. By reading, a receiver that has called `stop_receiving` takes no owed row either.

## Fix

Not built. To owe the row as soon as any waiting message has expired would offer it again after each answer, since the message stays in the channel. The receiver would then go on learning with no message.
So each message needs a mark that it has taught, which must outlast its agent, and the channel's whole backlog must be searched for expiries. The knowledge is only late, and nothing is wrong.
