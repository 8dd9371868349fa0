# A restart in place waits its turn at a slow disk, and its error names no cause

- Rank: 3
- State: open
- Found by: an independent tester (a model), saved state
- Promises: none
- Test: none
- Cost: none

## How it showed

Workers that had just published large states took 6 s to open again at syncs of 400 ms, and failed with `no_agent` at 750 ms.

## Cause

It is the price of [keeping the last version](restart-overwrites-last-version.md): the successor waits until the store has room for that.

## Fix

None. The wait stays, since losing the version was worse. A third buffer in each mailbox would shorten it, at the cost of memory.
