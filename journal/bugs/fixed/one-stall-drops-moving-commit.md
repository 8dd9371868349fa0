# One slow sync releases a moved worker without its last commit

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `UnsavedCommit.IsHandedOnByAPlainMoveThroughAStall` in tests/sim/last_commits_test.cpp
- Cost: a plain move waits for a slow disk for as long as each sync ends within 4 s

## How it showed

While a machine handed on a moved worker's commit, one sync took 1.5 s. The worker was released, and resumed from the commit before.

## The cause

It came with the fix of [restart-drops-last-commits](restart-drops-last-commits.md), and was in no release. A head stopped counting as available during a stall, and the hand-over took that for having nothing to hand on.

## The fix

The hand-over counts every version that is not missing, until the disk has given out. While the disk is only slow, no impasse releases the worker, since the disk may be its cause.
