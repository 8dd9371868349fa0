# A machine that missed a growth gives an old version as sure against its clone

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the last fixes
- Promises: S2, S4
- Test: `sim.EarlyOrLate/MissedGrowth.HidesNoClone`
- Cost: A machine whose file lacks agreed machines counts them as unheard, so it can be unsure of its own workers until the file comes

## How it showed

Five machines grew to eight while m0's agent was down. Behind a cut, m0 was replaced, and its worker saved a version with two of the added machines. One of those then came to the old m0's side with an empty disk, and was made a witness. The old m0 gave the earlier version as sure.

## Cause

With its old file, m0 heard three of five, and so suspected no clone, though it had been told that the fleet had eight. If the file came during the cut, [the rule for added machines](growth-with-one-down-unsure.md) excused their absence. That half was a regression.

If the file came after the empty machine had booted, m0 never looked at that boot: it follows only the machines of its file, and only when some boot is new.

## Fix

Agreed machines that the file lacks count as unheard. A new file makes the agent look at all boots again.

The first attempt counted those machines as heard when they were. That mended only the first half. So did counting them as unheard, without the second look. A first test, which only asked for `out_of_reach` in the cut, would have passed without any fix, and was dropped.
