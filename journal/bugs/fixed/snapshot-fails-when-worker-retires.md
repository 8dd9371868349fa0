# `snapshot` wrote nothing if a worker retired as it began

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W1
- Test: `test_a_worker_that_retires_as_a_snapshot_begins_does_not_fail_it`
- Cost: none

## How it showed

11 of 3,063 snapshots under churn exited with 2.

## Cause

One unknown id fails the whole stream.

## Fix

It reads the names again.
