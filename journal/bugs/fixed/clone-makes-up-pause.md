# A refused clone whose wall clock is ahead makes a machine count a pause that never was

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: M36, N13
- Test: `ACloneShowsNoneWhileItsOriginalIsHeard` in tests/sim/hidden_pause_test.cpp
- Cost: none

## How it showed

In a fleet of two, m0 made up an hour although it heard the true m1 throughout, and waiting messages expired.

## Cause

A regression of [pause-outlives-neighbours](pause-outlives-neighbours.md). The clone's greeting replaced the original's offset, so the original no longer counted as known before.

## Fix

A word from the copy that was taken for replaced ends the suspicion. A clone whose original is not heard can still pass for a pause, as that file says.
