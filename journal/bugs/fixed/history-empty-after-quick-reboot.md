# A worker that is lost in a reboot of under a second leaves no incident

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: L25
- Test: `HealthOfAFleet.ARebootIsOneLossHoweverQuickItIs` in tests/sim/health_test.cpp
- Cost: none

## How it showed

`history` said that no incident was on record. [Naming only causes that were seen](../../rules/only-causes-that-were-seen.md) caused this, and it was never released.

## Cause

Such a worker used to leave a guessed crash. Without it, nothing showed a boot that was too quick for its machine to go unheard.

## Fix

A worker that a boot took records its machine's loss and return, unless a return is on record since its last sign of life. The test failed before the fix, and the script now holds.
