# One machine with busy publishers stops all saving on its two quiet neighbours, though idle disks are there

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: S15, S16, S23
- Test: `FiveCrowded.ABusyMachineStillKeepsItsNeighboursCopies` in tests/sim/full_stores_test.cpp
- Cost: none

## How it showed

Quiet workers whose copies went to a busy machine saved nothing in 19 s.

## Cause

That machine had no room for their copies, and never refused them either.

## Fix

Copies have room of their own. Their saves now take 0.04 s. See [the rule](../../rules/room-to-finish-saves.md). The test failed before the fix and passes now, and the script and its control hold.
