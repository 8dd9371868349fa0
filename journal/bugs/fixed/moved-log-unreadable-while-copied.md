# Nobody can read a saved log while its worker's new machine copies it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `LongCopy.HidesNoSavedCommit` in tests/sim/last_commits_test.cpp
- Cost: none

## How it showed

Another tester's find of [moved-worker-hides-its-saved-log](moved-worker-hides-its-saved-log.md), with a log of 150 MiB.

## The cause

The same.

## The fix

The same.
