# A disk that hangs under published state fires no alert

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: H26
- Test: `Saved.ADiskThatStaysHungKeepsCountingAsFailing` in tests/sim/saved_state_test.cpp
- Cost: none

## How it showed

From reading, and then in the simulator. Other machines took its copies, so none was lacking, and no metric moved.

## Cause

Failures and sync times were counted when a job ended.

## Fix

A job that hangs counts as a failure every 10 s, which `HearsayStateDiskFailing` sees. The test failed before.
