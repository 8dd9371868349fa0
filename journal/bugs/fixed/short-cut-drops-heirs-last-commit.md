# A short cut drops a last commit whose machine is still copying the log

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `LongCopy.IsHandedOnAfterAShortCut` in tests/sim/last_commits_test.cpp
- Cost: a successor or a move waits for `delivery_timeout` while those pages are out of reach

## How it showed

A machine that was copying a log for a closed worker's commit was cut off for 1.5 s, and gave the commit up.

## The cause

Any failure at the gate did that, even the first time that a source was out of reach.

## The fix

Pages must have been out of reach for `delivery_timeout`.
