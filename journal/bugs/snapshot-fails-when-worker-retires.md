# `snapshot` wrote nothing if a worker retired as it began

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W1
- Test: none in the suite, since it takes a race. Its script holds
- Cost: none

## How it showed

11 of 3,063 snapshots under churn exited with 2.

## Cause

One unknown id fails the whole stream.

## Fix

It reads the names again.
