# A frozen disk with an unsaved commit blocks reads of the log, and its fail-over

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `UnsavedCommit.OnAHungDiskHoldsUpNoReaderOrHeir` in tests/sim/last_commits_test.cpp
- Cost: a plain move from a frozen disk waits 4 s, and then goes without its unsaved commit

## How it showed

A busy writer's disk stopped taking writes. No observer could read its log, a forced successor never resumed, and a plain move was never released.

## The cause

That of [hung-disk-blocks-fail-over](hung-disk-blocks-fail-over.md). The machine was also chosen for each new set, since only its copies' hang counted.

## The fix

The same.
