# With one machine down, a machine that reboots on a yes just as a new one first starts does not catch up

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S9
- Test: `Leaving.OneRebootsJustAsANewMachineFirstStarts`
- Cost: none

## How it showed

One of seven machines was down, and an eighth was added. m1 said that it was safe to stop, and rebooted before the new one had caught up. Neither caught up, and a fetch of m1's worker was `out_of_reach`. Nothing was lost, and no answer was wrong.

## Cause

By reading: one machine away and two that catch up make three, so no survey is conclusive. With only one away, m1 had made no pledge, and so cannot join the [leavers](../../rules/leavers-hold-nothing-alone.md).

## Fix

None yet.

**Tried: a first boot makes a leaver as soon as one machine is away.** That stays, [for a growth](growth-with-one-down-unsure.md), but the script still failed. By reading, the new machine then takes the second free place in the set, and m1 would need a pledge to join as the third.

**Not tried: a machine on its first boot does not count as catching up.** Its own empty disk [does not prove a first boot](../../rules/never-started-needs-proof.md), so the others would have to attest it. A mistake there gives a wrong version in place of a wait.

Pledges and leavers went with [named sets](../../named-sets.md), and this with them.
