# While a fleet shrinks to two, versions are saved on two disks, and machines with the old file still count on three

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-state
- Promises: S3, S4, F11
- Test: `FilesOfFive.WhatAFleetOfTwoSavesIsNotDeniedUnderTheOldFile` in tests/sim/fleet_files_test.cpp
- Cost: Sure answers need a majority of the witnesses

## How it showed

Five machines shrank to two, which saved and lost power. A machine with the old file gave the old version as sure.

## Cause

It counted on three copies, so two machines away were too few to matter.

## Fix

Most witnesses must answer. That alone failed when one of the two came back with an empty disk, so answers also say how many copies their file takes. See [the rule](../../rules/witnesses-join-files.md). The test failed before the fix and passes now, and the script and its control hold.
