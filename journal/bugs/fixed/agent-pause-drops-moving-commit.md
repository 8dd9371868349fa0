# A pause of the agent releases a moved worker without its last commit

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `UnsavedCommit.IsHandedOnByAPlainMoveThroughAStall` in tests/sim/last_commits_test.cpp, for its cause. The pause itself has no test of its own
- Cost: none

## How it showed

As [one-stall-drops-moving-commit](one-stall-drops-moving-commit.md), with a healthy disk and an agent that was paused for 1.2 s.

## The cause

The same. A job that was under way looked stalled for a turn.

## The fix

The same. That a disk has given out is counted from when the agent last woke.
