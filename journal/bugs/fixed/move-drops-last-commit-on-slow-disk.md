# A move from a disk with syncs of 1.5 s drops the last commit

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `UnsavedCommit.IsHandedOnByAPlainMoveThroughAStall` in tests/sim/last_commits_test.cpp
- Cost: none

## How it showed

A worker committed, closed and was moved. Its successor surely lacked the commit.

## The cause

Those of [one-stall-drops-moving-commit](one-stall-drops-moving-commit.md) and [slow-disk-hides-saved-log](slow-disk-hides-saved-log.md).

## The fix

Theirs.
