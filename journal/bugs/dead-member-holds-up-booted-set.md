# A set whose one member is dead, and whose other two have booted, saves nothing until a write-off

- Rank: 2
- State: impossible
- Found by: the simulator, at seed 5056 of `--churn`
- Promises: none: S5 and S6 state the wait and its cure
- Test: tests/bugs/dead-member-holds-up-booted-set.sh, expected to fail. `DeadMember.HoldsUpASetWhoseOthersHaveBootedUntilItIsWrittenOff`
- Cost: none

## How it showed

[The note of the time](../seeds-that-fail.md) says that one member of a set died, the other two booted, and the simulator's operator never wrote the dead one off. That operator wrote off only witnesses.

The run itself could not be had again. Its commit was not recorded, and the seed passes on d039efa5, on b8beeb5d, which has that note, on 734aee68 and on 6f025c17. That shows nothing, so the test stages what the note describes.

## Cause

The set is stuck, and says so: the save is held up as `set_out_of_reach`, naming the dead member alone. Retiring that machine changes nothing. After its write-off the save goes through.

## Why no fix exists

Promise 8 lets two disks be rolled back, and nothing on a disk shows that. So the two that booted see the same whether the third is dead, or is cut off with the only copy of a saved version. To go on could give an old version as sure, as [the model shows](../rules/three-disks-of-every-quorum.md) with `TWO_DISKS_SEAL`. Only the operator can state that the disk is gone.

The simulator's operator now writes off a dead machine for a set only if no other member can vouch, so any other stuck set still fails the run.
