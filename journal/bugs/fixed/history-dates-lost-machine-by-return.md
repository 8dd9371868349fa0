# `history` dates a lost machine by the return of the asker's agent

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: L26
- Test: `HealthOfAFleet.ALostMachineKeepsItsTimeThroughRestartsOfTheAskersAgent` in tests/sim/health_test.cpp
- Cost: none

## How it showed

A machine died while the asker's agent was away for 8 s, and its loss was dated 8.0 s late.

## Cause

A new agent had heard nobody, so it dated the loss by its own start.

## Fix

The same as for [history-forgets-lost-machine](history-forgets-lost-machine.md). The kept time can be half a second early. The test failed before the fix, and the script now holds.
