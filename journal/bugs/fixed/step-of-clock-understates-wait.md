# Just after a pause is made up for, `waited` can be a few milliseconds short

- Rank: 3
- State: fixed
- Found by: the simulator, when another change moved its timing
- Promises: M24
- Test: `HiddenPause.WhatIsSentOnceItIsCountedHasNotWaitedForIt` in tests/sim/hidden_pause_test.cpp
- Cost: one dated segment to each machine after each step of the clock

## How it showed

That test failed with 10 of 40 values of `HEARSAY_RIG_SEED`, and with 4 of 30 at 3cb2bf44. Mostly a wait was 1 to 3 ms short, and otherwise just over 100 ms long.

## Cause

A machine's clock is moved on for a pause, and then again in small steps as it settles. Receivers went on placing its instants by the last dating, until the next roll or periodic dating came. This is inferred from the fix, and was not traced.

## Fix

Every step dates the next segment to each machine. None of the 40 fails.
