# A plain `freshest` falls back past an incarnation that is no longer kept, and reliably names a holder of an older one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: K2, K16
- Test: `ReliableHolders.APlainQuestionDoesNotReliablySkipAnIncarnationThatIsNoLongerKept` in tests/sim/reliable_holders_test.cpp
- Cost: a search of one column of the matrix when a plain question reaches the third incarnation

## How it showed

A plain question fell back to the first of four incarnations, and was reliable, though a running worker knew the second.

## Cause

The standings drop brief incarnations between the second place and the third.

## Fix

An answer from the third place is reliable only if no row has a later incarnation. The test failed before the fix, and the script holds now.
