# A fleet that boots with a changed list of machines saves nothing while one witness is down

- Rank: 2
- State: given up
- Found by: an independent tester (a model), breaking fixes
- Promises: S27
- Test: `ExpectedToFail_AFleetThatBootsWithAWriteOffSavesWithoutAWitness`
- Cost: One byte in the answer to a notice

## How it showed

All machines were off, one was added or written off, and all but one witness booted. Every save timed out, even with 20 of 21 up.

## Cause

A circle that came with [the fix for split fleets](fixed/minority-of-witnesses-splits-fleet.md). With nobody proven, a boot needed the witnesses to have settled the file. And that needed every witness to answer, or most to be proven.

## Fix

[A boot that nearly all machines know of](../rules/agreed-machines.md#boots) needs no proven witness. Both tests failed before.

**A wrong first try** took the booting machine for one of the agreed ones even if it had been added. Two clones then made an added machine a keeper, in seed 110001835 of `SplitFleets`.

## It is back

The changed file no longer matters: with five witnesses, any fleet [waits for all of them after a power loss](power-loss-with-one-absent-stops-saves.md). With six or more it does not.
