# With a long `event_resolution`, `freshest` is reliably empty or stale for that long after its best holder dies

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K2, K22, K24, B8
- Test: `ReliableVeryCoarseHolders.AnHeirDoesNotWaitForTheResolution` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

At a resolution of 20 s, `freshest` was reliably empty for 17 s after its best holder's machine died.

## Cause

Whoever was not nominated waited a whole resolution before claiming.

## Fix

The audit of [the rule of proof](../../rules/a-lesser-winner-needs-proof.md) does not depend on the resolution. The test failed before the fix. The script and its control hold now.
