# Idle workers slow their machine: 250 triple a request's cost

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), loading 3cb2bf44
- Test: `Resting.TurnsAndTicksPassIdleWorkersBy` in tests/sim/resting_test.cpp
- Cost: among over 64 idle workers, a crash shows up to 0.2 s late

## How it showed

Beside 250 workers that only wait in `receive`, a request costs the agent over three times as much. With 1,000, it serves about 900 a second.

## Cause

Each turn and each tick visited every resident.

## Fix

[Idle workers rest](../../idle-workers.md). A request costs 1.3 times as much beside 250, and 1.9 times beside 1,000.
