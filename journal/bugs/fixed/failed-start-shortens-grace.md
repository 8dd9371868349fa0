# A successor that dies at its start cuts the queue's grace back to the default, if the queue was empty

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: Q4
- Test: `EndingWaits.AFailedStartDoesNotShortenTheGraceOfAnEmptyQueue` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

With a grace of 60 s and one failed start, a message was `not_delivered` after 5 s.

## Cause

The longer grace was kept only if letters had been waiting at that start.

## Fix

It is kept whenever the reader took nothing and set none.
