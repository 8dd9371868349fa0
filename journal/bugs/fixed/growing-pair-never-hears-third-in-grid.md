# A pair that grows to four decides nothing after a blackout, since one witness has no link to the third machine

- Rank: 2
- State: fixed
- Found by: the simulator, at seed 94000106
- Promises: R1, S6
- Test: `GoesOnAfterABlackoutThoughTheThirdIsNoNeighbourOfAWitness` in tests/record/growth_test.cpp
- Cost: none

## How it showed

`unsaved state: at 14.696051`. A pair got a file of four, and all lost power before a newcomer had a seat. All four booted, and no entry was decided again.

## Cause

As [there](growing-pair-misses-that-third-is-level.md), m1 votes only once m2 has told of the very same record. Only neighbours tell, and in a grid of four those two are none. A boot's errand had hidden that, but here the agent of m1 restarted after its boot.

## Fix

An agent asks each such machine that has a route and no link, with the query that witnesses answer. A reply with its own record's mark shows that the two are level. One that is cut off still holds up the pair, which the test checks too.
