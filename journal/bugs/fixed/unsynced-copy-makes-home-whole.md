# A home with a full disk counts a copy that is only in memory; after a restart of its agent it says `empty` for saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), core
- Promises: S4, S5
- Test: `LostCopiesOfSeven.OneThatANewHomeHadOnlyInMemoryIsMissedByItsNextAgent` in tests/sim/lost_copies_test.cpp
- Cost: An agent that restarts on a failing disk needs a survey before it vouches

## How it showed

A worker was moved to a machine with a full disk. That agent restarted while the keepers were down, and said `empty`.

## Cause

The inventory in shared memory said that the disk had all of the worker's versions, though one was only in the agent's memory.

## Fix

The inventory claims no worker while the disk fails, or until all that made a worker whole is synced. That also covers versions that were saved without this disk. The test failed before the fix and passes now, and the script and its control hold.
