# Replacing a machine whose clock was once slow makes every other count a pause

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, M9
- Test: `Machines/HiddenPause.AWallClockThatWasSetRightLongAgoShowsNone`
- Cost: as for corrected-clock-makes-up-pause

## How it showed

A copy of such a machine booted with the right time, just before its original stopped. All six others made up an hour.

## Cause

[The same stale reading](corrected-clock-makes-up-pause.md), in the case where two copies overlap.

## Fix

The same. The project's test stages only the other case, and the finder's script for this one holds. A clone whose clock really is ahead still moves all its neighbours once its original is unheard, as promises.md says.
