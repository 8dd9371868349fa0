# An orderly stop hands its copy to nobody, on the old receipt of a stand-in that has dropped it; two lost disks then lose saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: S1, S3, U4, U6
- Test: `LostCopies.AStoppingAgentDoesNotCountOnAStandInThatHasDroppedItsCopy` in tests/sim/lost_copies_test.cpp
- Cost: A stop takes a round trip more

## How it showed

In a rolling restart, an agent stopped without handing its copy on. Two lost disks then lost the state.

## Cause

It counted the receipt of a stand-in that had since dropped its copy.

## Fix

Such receipts are forgotten, and a stop asks for fresh ones. See [the rule](../../rules/receipts-can-become-untrue.md). The test failed before the fix and passes now, and the script and its control hold.
