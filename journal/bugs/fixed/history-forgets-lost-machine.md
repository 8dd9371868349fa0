# After two quick restarts of an agent, its `history` has neither the loss nor the return of a dead machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: L25
- Test: `HealthOfAFleet.ALostMachineKeepsItsTimeThroughRestartsOfTheAskersAgent` in tests/sim/health_test.cpp
- Cost: 32 KiB in the view

## How it showed

A machine died while the asker's agent was away, and that agent's next run lasted a second. The history never had the loss. The fix of [history-invents-lost-machine](history-invents-lost-machine.md) caused this, and it was never released.

## Cause

That fix read which machines had been heard from the last agent's status, which has only what that one agent heard.

## Fix

The view keeps when each machine was last heard, whichever agent heard it. The test failed before the fix, and the script now holds.
