# A crash loop that a move has ended is listed again when the worker is moved back

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: H26
- Test: `HealthOfAFleet.ACrashLoopEndsWithAMoveOrAReboot` in tests/sim/health_test.cpp
- Cost: none

## How it showed

Three crashes, a move, and a move back with no start between.

## Cause

[The last fix](crash-loop-survives-move-and-reboot.md) withdrew the report. Its agent still cleared the count only at a start.

## Fix

It is cleared when the new stay begins. The test failed before, and the script and its control hold. [`restarts` was mended later](restarts-outlive-a-move.md).
