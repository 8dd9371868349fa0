# A retired machine of three and two empty disks can give an old version as sure, if no file has the retirement

- Rank: 1
- State: fixed
- Found by: the fixer of the record (a model), by reading
- Promises: S1, S2
- Test: `GrowsPastADeadThirdOnlyOnceThatIsWrittenOff` and `GrowsOnceTheThirdHasSyncedItsRetirement` in tests/record/growth_test.cpp, and `Model.growth.Holds`
- Cost: a fleet of three that has retired a dead machine takes no new one until that has run once more, or is written off. One flag and one change in the record's format

## How it showed

As [the case with an edited file](swapped-out-machine-denies-saved-state.md), but the two machines that lost their disks also come back with files from before the retirement. That script, so changed, gave the old version as sure in 2 of 2 runs, and the two went on giving it after the others had booted.

## Cause

The three then have the disks and files of a fleet that never changed and lost two disks in a power loss. That one must go on with no operator.

## Fix

The record notes that a machine has lost one of three seats, until that machine says that it has synced this. [Meanwhile the fleet does not grow](../../rules/three-disks-of-every-quorum.md), and the refusal names the machine. Both tests failed before. The script gave the old version as sure before, and now meets the refusal. Its control, which retires the machine while it runs, grows and gives the new version.

The option that lost was to have two empty disks of three always wait for `fleet recover`. Every fleet of three would lose its unattended repair, and two backups would still do the harm.

A write-off is the operator's word that the disk is gone. If it runs again beside two more lost disks, those are three, and the old version is given as before. Nor can anything be done for a fleet that made such a swap under the preview, whose record did not note it.
