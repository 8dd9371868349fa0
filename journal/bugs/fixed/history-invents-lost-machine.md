# `history` says that a newly added machine was lost, at a time before it existed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T22
- Test: `HealthOfAFleet.OnlyAMachineThatWasHeardIsLost` in tests/sim/health_test.cpp
- Cost: none

## How it showed

After `fleet add machine`, any agent that had restarted since its boot listed the new machine as lost, at the time of its own start.

## Cause

An agent that was not the first of its boot assumed that its predecessor had heard every machine.

## Fix

Only a machine that was heard can be lost. A restarted agent first read which those were from its predecessor's status, which caused [history-forgets-lost-machine](history-forgets-lost-machine.md). The view now keeps that. The test failed before the fix, and the script now holds.
