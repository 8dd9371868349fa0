# A restart in place waits its turn at a slow disk, and its error names no cause

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: none
- Test: `LargeLastVersions.ASuccessorDoesNotWaitForAllWhoAskedForRoomBefore`
- Cost: other workers' saves may each lose a turn to a restart

## How it showed

Workers that had just published large states took 6 s to open again at syncs of 400 ms, and failed with `no_agent` at 750 ms.

## Cause

It is the price of [keeping the last version](restart-overwrites-last-version.md): the successor waits until the store has room for that.

## Fix

The version for which a successor waits moves up in the line for room, so the wait is about two syncs and not one for each worker. It stays behind one that is in no hurry, so crash loops cannot starve the rest. The error of an `open` that still times out names the disk.

The wait itself stays, since losing the version was worse. A third buffer in each mailbox would cost memory, and only put it off until the second restart.
