# A machine that hears a clone in place of its original as a cut begins never doubts itself, and gives an old version as sure

- Rank: 1
- State: fixed
- Found by: the simulator, in `SplitFleets`
- Promises: S3, S4
- Test: `LookalikesOfThree.ACloneThatStartsAsACutBeginsGivesNobodyAMajority` in tests/sim/agreed_machines_test.cpp
- Cost: While some machine is away, one that boots may need a second survey to catch up

## How it showed

One of three machines was cut off, and a replacement for another started beside it within a second. The other two retired it and saved. It gave the old version as sure. Among four, a clone on each side did the same with no retirement. Both were seen on the simulator's rig only.

## Cause

A machine that has heard no majority counts no machine that has booted since. This one heard a majority at every moment.

## Fix

A machine that has booted is a **newcomer** until most of the agreed machines, newcomers apart, have been heard since. If they are not, the doubt begins as after a cut. A first boot takes nobody's place, and so makes no newcomer.

A newcomer is told meanwhile that this machine may have a clone. Otherwise it could catch up on an answer from before the doubt began, and then end the doubt.
