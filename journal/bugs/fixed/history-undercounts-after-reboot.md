# `history` counts one crash of five that happened while its agent was away, if the worker's machine has rebooted since earlier crashes

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: L25
- Test: `HealthOfAFleet.CrashesAreCountedAfreshOnceTheirMachineHasBooted` in tests/sim/health_test.cpp
- Cost: none

## How it showed

The history had 6 crashes of 10. This is what the fix of [history-undercounts-crashes](history-undercounts-crashes.md) left.

## Cause

The count of an earlier boot was subtracted from the total of the new one.

## Fix

The count is dropped once the last crash that it covers is of an earlier boot or stay. The test failed before the fix, and the script now holds.
