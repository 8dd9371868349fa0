# A reliable `freshest` names an earlier reader for good, when the last two are excluded

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-core
- Promises: K2, K17, K18, B8
- Test: `ReliableHolders.TheLastReadersAreKeptWhereverTheyAre` in tests/sim/reliable_holders_test.cpp
- Cost: an answer that leaves out all four last readers is not reliable

## How it showed

With the last two readers excluded, the reader of send 2 was reliably named ahead of a running reader of send 3.

## Cause

The list of readers saved two places for other machines, as that of holders does, and rows have no send counts to make up for it.

## Fix

It keeps the last four wherever they are, and an heir while all are in doubt. See [the rule of proof](../../rules/a-lesser-winner-needs-proof.md). The test failed before the fix. The script and its control hold now.
