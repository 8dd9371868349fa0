# A retired machine that the fleet no longer misses still counts as one of three keepers, for a publisher with the old file

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-state
- Promises: S3, S4, F11
- Test: `FilesOfSeven.ARetiredMachineIsNoKeeperForAPublisherWithTheOldFile` in tests/sim/fleet_files_test.cpp
- Cost: none

## How it showed

A publisher and a retired machine came back with the old file, and a version was saved on both and a third. With those three off, a fetch gave the old version as sure.

## Cause

Readers no longer counted the retired machine, and the writer still did.

## Fix

A publisher passes over machines that are accounted for, and those that a keeper's receipt says are retired. The second closes the time before its first survey. See [the rule](../../rules/witnesses-join-files.md). The test failed before the fix and passes now, and the script and its control hold.
