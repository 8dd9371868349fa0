# With seven keepers of the current incarnation, `freshest` about an earlier one is never reliable, on any machine

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K25, K27, S39
- Test: `CrowdedKeepers.AnEarlierIncarnationThatNobodyKeepsIsReliablyUnkept` in tests/sim/crowded_keepers_test.cpp
- Cost: 24 bytes for each id in shared memory

## How it showed

With seven keepers of the current incarnation, no answer about the one before was reliable.

## Cause

The empty list of its keepers was compared with a bound that was about the later incarnation.

## Fix

Earlier incarnations have a bound of their own. See [whoever drops a claim asks again](../../rules/whoever-drops-a-claim-asks-again.md). The test failed before the fix. The script and its control hold now.
