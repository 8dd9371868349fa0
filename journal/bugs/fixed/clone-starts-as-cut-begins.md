# A machine that hears a clone in place of its original as a cut begins never doubts itself, and gives an old version as sure

- Rank: 1
- State: fixed
- Found by: the simulator, in `SplitFleets`
- Promises: S3, S4
- Test: `LookalikesOfFourWithThreeWitnesses.ClonesThatStartAsACutBeginsGiveNobodyAMajority` in tests/sim/agreed_machines_test.cpp
- Cost: While some machine is away, one that boots may need a second survey to catch up

## How it showed

Four machines were cut in half, and within a second each half started a replacement for one of the other. One half saved, and the other gave the old version as sure. It was seen on the simulator's rig only.

## Cause

A machine that has heard no majority counts no machine that has booted since. This one heard a majority at every moment.

## Fix

A machine that has booted is a **newcomer** until most of the agreed machines, newcomers apart, have been heard since. If they are not, the doubt begins as after a cut. A first boot takes nobody's place, and so makes no newcomer.

A newcomer is told meanwhile that this machine may have a clone. Otherwise it could catch up on an answer from before the doubt began, and then end the doubt.
