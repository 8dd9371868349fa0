# A fetch that takes over 2 s is asked and answered again, so on a slow link each fetch is slower than the last, without limit

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S11
- Test: `SlowFetches.AreAnsweredOnceAndSoGetNoSlower` in tests/sim/full_stores_test.cpp
- Cost: none

## How it showed

At 4 Mbit/s, five fetches of 1 MiB took from 3.0 to 11.6 s.

## Cause

A question was asked again every 2 s, in case it had been dropped, and each was answered in full.

## Fix

A repeat says so, and is ignored unless a question of that session was dropped. Each fetch now takes 2.3 s. The test failed before the fix and passes now, and the script and its control hold.
