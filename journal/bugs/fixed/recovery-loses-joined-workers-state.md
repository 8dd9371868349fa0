# After `fleet recover`, a joined worker whose id went to another loses its saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: R21, S1, S2
- Test: `KeptCopies.OneWhoseOwnerTheRecordLacksStays`
- Cost: copies that nobody claims keep their room on disk

## How it showed

The worker was back under a new id, a fetch said surely that it had no state, and no disk had a copy.

## Cause

The owner of a copy was worked out from the worker's id, so it changed. The copies were then unclaimed, and were dropped once every machine was back.

## Fix

The record stores the owner, and the store goes by that. Unclaimed copies stay. [A copy goes only on evidence](../../rules/a-copy-goes-on-evidence.md).
