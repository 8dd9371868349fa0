# A machine that was down during a change of witnesses keeps the others' boots unknown

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: S27
- Test: `AMachineThatMissedAChangeHoldsUpNoBootAfterAPowerLoss`
- Cost: none

## How it showed

One of nine machines was down while a witness was added. Later a witness died, and all lost power. With eight up, every save timed out.

## Cause

Since [the fix for split fleets](minority-of-witnesses-splits-fleet.md), that machine tells its old set of witnesses to all. Only proven machines outvote such a set, and after a power loss there are none.

## Fix

[A boot that nearly all machines know of](../../rules/agreed-machines.md#boots) need not outvote any set. The test failed before.

The finder's script had a second form, with two changes of witness and no power loss, and that holds too. `LookalikesOfThree.AMachineThatMissedTwoChangesHoldsUpNoBoot` stages it, but passed on the simulator's rig before the fix as well.

**Not built:** to ignore a set that the asker has itself left behind. An empty disk takes its first file as settled, and so cannot be told from one that has.

## It came back

The fleet record waited for every witness after a power loss. This fleet has six, and [five of those are enough](../../rules/three-disks-of-every-quorum.md), so the test has its old form again. Before, it asserted the wait. A worker whose set has the dead machine [still waits](../power-loss-with-one-absent-stops-saves.md).
