# Adding machines while one is down makes every fetch out of reach until that one is back

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S9, S27
- Test: `LookalikesOfFive.ThreeMachinesAreAddedWhileOneIsDown` in tests/sim/agreed_machines_test.cpp
- Cost: none

## How it showed

One of five machines was stopped, and three were added. With seven of eight up, no fetch was sure and no machine was safe to stop.

## Cause

Until the new machines had started, the old ones heard only half of the file, and so suspected clones of themselves. The new ones had booted since, and could not end that doubt until they had caught up. And they could not catch up while the rest were in doubt.

## Fix

A machine that lacks its majority only for want of added machines that it has never heard vouches for nothing meanwhile, but suspects no clone. It must hear most witnesses, most of the other machines, and every machine that it has heard since the file came.

A clone's boot becomes known in three ways. Two need most witnesses without the clone, or most of [the agreed machines](../../rules/agreed-machines.md), and the original hears one of either. The third needs a witness on the clone's side that has settled on the larger file. That took a survey in which the original had the file and answered, so the original has heard that witness since, and now misses it.

The new machines then still could not catch up, since two of them and the one that is down are three. A first boot now makes [a leaver](../../rules/leavers-hold-nothing-alone.md) while any machine is away, and not only while two are.

The test failed before.
