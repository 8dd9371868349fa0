# A reliable `freshest` ranks the keeper of an older state first, if that keeper has also had an urgent message or a reply

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S21
- Test: `UrgentReadings.AKeeperIsRankedByItsStateAndNotByALaterPing`
- Cost: 8 KB in each worker

## How it showed

Within one event, w0 sent state 1 to w1, state 2 to w2, and an urgent ping to w1. Each held its state as soon as it had it. w1 ranked first for good.

## Cause

[An earlier fix](urgent-state-loses-tie.md) had `hold` take the highest send count that any track had read under that stamp.

## Fix

`hold` takes that of the last message that the program received from the subject. A worker keeps a bit for each sender, for which track that came on. Another track counts only if that message has another stamp.
