# After a pause or cut of its machine, the best keeper is missing from reliable answers on every other machine, for up to 20 s

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K2, K21, S33, S39
- Test: `CrowdedKeepers.TheBestIsNamedAgainWhenItsMachineComesBack` in tests/sim/crowded_keepers_test.cpp
- Cost: one repair from a machine whose dropped keeper comes back

## How it showed

The best of seven keepers was paused with its machine for 4 s. For up to 22 s afterwards, reliable answers elsewhere put an older keeper first.

## Cause

Other machines dropped it while it was silent. Its own never had, so it repeated the claim only by chance.

## Fix

See [whoever drops a claim asks again](../../rules/whoever-drops-a-claim-asks-again.md). The test failed before the fix. The script and its control hold now.
