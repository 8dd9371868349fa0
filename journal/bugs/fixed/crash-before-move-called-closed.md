# A worker that crashed just before its move is reported as closed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: T21
- Test: `Moved.ACrashThatItsAgentSeesOnlyWithTheMoveIsNoClose` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

From reading, and then in the simulator: the worker died while its agent was down, and the agent came back with a file that moved it.

## Cause

Eviction called every worker closed that it took for running.

## Fix

It first looks whether the process is still there, or has closed. The test failed before.
