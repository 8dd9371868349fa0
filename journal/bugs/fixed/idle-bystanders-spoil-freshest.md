# Workers that seldom call keep `freshest` unreliable about every subject, with two or three left out

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: K22
- Test: `BystandersThatSeldomCallSpoilNoAnswer` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

Three workers that held nothing called every 0.75 s, and no such answer was reliable, in a calm fleet.

## Cause

A regression of [freshest-rarely-misses-the-best](freshest-rarely-misses-the-best.md). Doubts counted as lasting while any worker was overdue, and one of the three always was.

## Fix

They last only while the same worker stays in doubt. One that is always overdue, as behind a round trip of 700 ms, still has this effect: that is the cost of that fix.
