# One or two clones, or changes of witness behind a cut, give both sides a majority, and one gives an old version as sure

- Rank: 1
- State: fixed
- Found by: the model that judged [living-witnesses-given-up](living-witnesses-given-up.md); one case also by the simulator
- Promises: S3, S4, F16
- Test: `SplitFleets.NeitherSideDeniesWhatTheOtherHasSaved`, and in tests/sim/lookalikes_test.cpp those from `TwoClonedWitnessesSplitNoFleet` to `OriginalsThatRetireTheirClonesNeighboursVouchForNothing`
- Cost: Two machines that boot together need one more to take notice, so among five they save nothing while a third is down. Dead witnesses that are retired need a write-off, unless most of the earlier ones run on. A machine is not safe to stop until its boot is known. Ten bytes in the record for each witness

## How it showed

All were staged on the simulator's rig, not on the real programs. An operator took the far side of a cut for dead, and did one of these. The near side saved a version, and the far side gave the one before as sure.

| On the near side | Promise 8 had |
|---|---|
| Replaced two witnesses, or retired them in turn | A limit for it |
| Replaced one witness, and moved a worker | No limit |
| Replaced one witness, and added machines, which then kept the copies. The simulator found this too | No limit |
| Replaced one witness and one other machine | No limit |
| Added two witnesses in turn | No limit |
| Went on, while the far side had a machine that had missed two changes of witness | No limit |

## Cause

- A machine that had just booted was counted as a taker of notices, though it could be a clone whose original is counted on the far side.
- Witnesses join two files only if each change has reached a majority before the next, and agents did not check that.
- The digest by which a survey finds files alike leaves out who the witnesses are. So a change of witness was taken as agreed when nobody else had it.

## Fix

[The rule](../../rules/witnesses-join-files.md) has it. `SplitFleets` failed in 30 of its 300 seeds before, and passes 6,000 now.

**A wrong first try** let a single change of witness pass unchecked, since majorities meet across it. With clones they do not: 143 fetches in 6,000 seeds were denied, each after clones and one retirement. **A second** let a witness count itself in settling a file, which an older test caught.

**Two stalls came of the fix, and are mended.** A machine that had been off for a change held up the fleet if the earlier witnesses had since gone: `AMachineThatMissedAChangeDoesNotWaitForTheEarlierWitness`. And a boot waited for good on the witnesses of a taker that had gone, in seed 580 on fa7e1e7: `ABootDoesNotWaitForWitnessesThatOnlyAMachineWhichHasGoneCountedBy`. The first test failed before, and the second fails with the old rule put back.

The rule for two boots made a rolling reboot stall, since `--safe-to-stop` said yes before the last boot was known. It now waits for that.

`FourMachines.ThoseLeftAfterARetirementSaveAgainThoughTheyHadPledged` now also writes off the dead machine. Without that its history is the near side of `TwoClonesAndARetirementSplitNoFleet`.

The simulator missed most of these because it has one clone at a time, moves no worker meanwhile, and lets each file reach every machine before the next change.
