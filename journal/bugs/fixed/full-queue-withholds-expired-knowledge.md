# A message that expires at its sender, behind a full queue, teaches its receiver nothing until that reads

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: K34
- Test: `ExpiredUnsent.TeachesOnceFromBehindMessagesThatFillTheQueueOrWaitForASuccessor` in tests/sim/owed_rows_test.cpp
- Cost: four times a second, the agent looks through the held channels of a sender whose messages can expire

## How it showed

A receiver ran but did not read, and its queue was full. 8 s after a later message to it had expired, it knew nothing of what that would have taught. It did once it had read its queue.

## Cause

A row is owed only when its message gets its outcome, and that waits for the outcomes of the earlier ones. By reading, a receiver that has called `stop_receiving` takes no owed row either.

## Fix

A held channel owes the row as soon as any of its messages has expired. A row that is taken marks the messages that it covers, so it is not offered again.
That mark was thought to need to outlast its agent. It does not, since a repeat does no harm. A receiver that is draining takes the row too. The test failed before the fix.
