# Read errors during the scan at a start erase all saved state, with no fetch, and the next save cuts the file short

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads2
- Promises: S1, S2, S4, S5, S24
- Test: `ReadErrors.InTheScanLoseNothingThoughMoreIsSavedMeanwhile` in tests/sim/lost_copies_test.cpp
- Cost: A sector that stays bad gives `out_of_reach` where no other machine can make up for it

## How it showed

Agents started during 0.7 s of read errors. Every state was `empty`, and the next save cut the files short.

## Cause

The scan took unreadable blocks for free ones.

## Fix

It keeps them, with the pieces that they might make whole, and reads them again. See [the rule](../../rules/unreadable-is-not-absent.md). The test failed before the fix and passes now, and the script and its control hold.
