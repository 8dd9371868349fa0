# After a power loss, seven machines save nothing while two stay down

- Rank: 2
- State: impossible
- Found by: the model that fixed split fleets
- Promises: S27
- Test: `ExpectedToFail_AnyFiveSaveAfterAPowerLoss`, `Model.sets.FailWith.TWO_DISKS_SEAL` and `Model.record.NeedsSixOfSeven`
- Cost: While three of seven machines are away, every fetch is out of reach. A machine used to vouch for its own workers then

## How it showed

It was a known cost of [the fix for split fleets](fixed/minority-of-witnesses-splits-fleet.md), and was staged on the simulator's rig. Five of seven machines booted together, and no boot became known.

## Cause

Two of the five could be clones. Their originals and the two that are down would be four of seven, who vouched for their own workers.

## Fix

The two histories look the same to the five, so only one can go on. A fleet of seven must work with any two down, so [four of seven no longer vouch](../rules/agreed-machines.md#boots). Both tests failed before, for want of a save.

What was saved before the power loss is still out of reach until the two are back or written off, since the disks of the five may be old.

## It is back

Named sets chose the other of the two histories: a whole set answers surely with no witness. Two booted members may be clones, so [they cannot go on without the third](../rules/three-disks-of-every-quorum.md), whatever the record does. Other workers wait too if a witness is absent, since five of seven disks need not include three of a majority. A write-off ends both waits.
