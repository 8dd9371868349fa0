# After a move, a backup lacks the worker's log until it is copied, and blames its keepers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `LongCopy.HidesNoSavedCommit` in tests/sim/last_commits_test.cpp
- Cost: none

## How it showed

A worker moved, and committed once. Until its new machine had copied the whole log, nobody could read or back up the saved one, and the error advised a write-off.

## The cause

The head that waited for its pages was told of as `newer`, which readers take for a saved version out of reach.

## The fix

It is told of only for its first second. [A commit that was never saved stands in nobody's way](../../rules/an-unsaved-commit-holds-up-nobody.md).
