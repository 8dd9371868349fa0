# A drain never ends if its agent has stopped and a thousand queued messages have expired or are rejected

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: Q6, Q8
- Test: `EndingWaits.ADrainWithMoreGapsThanItsLogHoldsEndsWithoutItsAgent` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

With its agent stopped, a drain of a queue in which every other message had expired hung after 1,023.

## Cause

A reader takes no letter while its log of gaps is full, and only the agent empties that.

## Fix

That now counts like a backlog on disk, on both tracks: the drain fails with `no_agent` once the agent has been away for the timeout. Reading on would have made confirmed messages `unknown`.
