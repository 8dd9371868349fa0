# While a fleet grows, a cut-off old home vouches for a moved worker's old version, since it is a majority of its own file

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-state
- Promises: S3, S4, F11
- Test: `FilesOfThree.AMoveSavesNothingWhileItsOldHomeHasAMajorityOfTheOldFile` in tests/sim/fleet_files_test.cpp
- Cost: A moved worker saves only once most witnesses have its file

## How it showed

Three machines grew to five, and two of the three were cut off with the old file. A worker was moved off them and saved, and they gave the old version as sure.

## Cause

Three of five and two of three need not meet.

## Fix

The move is known only once most witnesses have taken it. See [the rule](../../rules/witnesses-join-files.md). The test failed before the fix and passes now, and the script and its control hold.
