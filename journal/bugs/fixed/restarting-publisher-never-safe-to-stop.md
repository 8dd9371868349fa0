# While one publishing worker keeps restarting, `--safe-to-stop` never says yes on its keepers, nor on any retired machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), recent
- Promises: F15, U1
- Test: `StopsAmongSeven.APublisherThatKeepsRestartingHoldsUpNoStopOrRetirement` in tests/sim/stalled_stops_test.cpp
- Cost: none

## How it showed

A worker started ten times a second, and saved a version each time. Its keepers never said yes, and a retired machine was never accounted for.

## Cause

A busy publisher's newest version is always on its way, and that is no lack. But an incarnation's first version had no such grace, and every review found one.

## Fix

It has a grace of three reviews, if it was stored after the last change of file and has its places in reach. The 3 s of a later version would let a keeper stop while a stand-in still lacks it. The publisher's own machine has the receipts, and counts as before.

**Not changed.** The tester once saw such a loop hold up a pledge. A pledge vouches for every version on the disk, so it gets no grace.
