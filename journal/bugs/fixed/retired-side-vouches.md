# Cut-off machines that are retired go on vouching for old versions, while their workers save later ones elsewhere

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-state
- Promises: S3, S4, F11
- Test: `FilesOfSevenWithThreeWitnesses.ARetiredMajorityBehindACutVouchesForNothing` in tests/sim/fleet_files_test.cpp
- Cost: Sure answers need a majority of the witnesses

## How it showed

Four of seven machines were cut off and retired. Their worker saved on its new machine, and they went on giving the old version as sure.

## Cause

The move needed half of the new file, and the old home a majority of the old one. Those need not meet.

## Fix

Both also need a majority of the witnesses. See [the rule](../../rules/witnesses-join-files.md). The test failed before the fix and passes now, and the script and its control hold.
