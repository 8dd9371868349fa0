# Raising `silence_threshold` makes `history` say that a hung worker resumed, and then that it stalled again

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: T22, F11
- Test: `HealthOfAFleet.AHigherThresholdEndsNoStall` in tests/sim/health_test.cpp
- Cost: none

## How it showed

The worker was under SIGSTOP throughout.

## Cause

The new threshold took it off the list, and the history took that for a sign of life.

## Fix

A stall ends only with a later sign of life. A watch still says `came_back`, since it follows the list. The test failed before, and the script and its control hold.
