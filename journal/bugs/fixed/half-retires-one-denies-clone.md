# Retiring machines behind a cut lets the near side give an old version as sure, against a single clone

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S2, S4
- Test: `ClonedAmongFour.HalfGainsNoMajorityByARetirementOrOneWriteOff` and `ClonedAmongSeven.ThreeGainNoMajorityBySwappingMachines` in tests/sim/agreed_machines_test.cpp
- Cost: Once half of the machines are dead, fetches are out of reach until all of those are written off, whatever is retired or added. Every machine makes a survey after a growth. Ten bytes in the incarnation record

## How it showed

Four machines were cut in half. The far half replaced m0, and its worker saved there. The near half retired a far machine, and then gave the old version as sure. Among seven, three did the same by retiring three machines and adding two.

## Cause

Each side counted a majority of its own file. A survey that missed one member and one retired machine looked conclusive, though the third copy was on the clone.

## Fix

[The machines that were last agreed on count too](../../rules/agreed-machines.md). Both tests failed before.

The finder's idea, to rule out no clone while leaning on retirements, would have left the case of seven: there the added machines make up the majority, and a write-off ends the leaning.

A machine that cannot rule out its clone without a retired one now advises the write-off. Seed 110000840 first waited for good without that advice.

`SplitFleets` missed it because it made every change on one side, and wrote nothing off. It now changes both sides, writes off, and cuts a fleet in half more often. That found [one more bug](clone-starts-as-cut-begins.md).
