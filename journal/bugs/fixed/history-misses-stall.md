# `history` never lists a stall that began while the worker's agent was away

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T22, T23
- Test: `HealthOfAFleet.AStallAndACloseWhileTheirAgentIsDownReachTheHistory` in tests/sim/health_test.cpp
- Cost: a look at each silent worker twice a second

## How it showed

`health` called the worker stalled for 8 s, but `history` had only its machine's loss and return.

## Cause

The history followed the changes that watches read. The worker had gone silent as `machine_unheard`, and a later cause is no change. A close was missed likewise.

## Fix

`IncidentLog::follow_causes` looks at the causes of silent workers too, and each stall or close is noted once, whichever way it comes. The test failed before the fix, and the script now holds.
