# Machines that are added behind a cut save versions that the other side denies, having never heard of those machines

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-state
- Promises: S3, S4, F11
- Test: `FilesOfFive.MachinesAddedBehindACutAreNotDeniedByTheOtherSide` in tests/sim/fleet_files_test.cpp
- Cost: Sure answers need a majority of the witnesses

## How it showed

Machines were added beside two witnesses that were cut off. A version was saved there, and the other side gave the old one as sure.

## Cause

That side counted two machines away, and no word of the added ones crossed the cut.

## Fix

A survey is conclusive only if most witnesses answered. One of them knows of every boot. See [the rule](../../rules/witnesses-join-files.md). The test failed before the fix and passes now, and the script and its control hold.
