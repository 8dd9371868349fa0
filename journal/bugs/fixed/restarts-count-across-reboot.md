# `presence(q).restarts` goes on counting across a reboot, except on the worker's own machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: L14
- Test: `PresenceOfAWorker.RestartsCountFromItsMachinesBoot` in tests/sim/presence_test.cpp
- Cost: none

## How it showed

Three restarts, a reboot and one start gave 4 on the other machines, and 0 on its own.

## Cause

`Roster::update` kept a count of its own, and took the larger of that and the report's.

## Fix

The count is the report's. A boot that does not know the worker sets it to 0. The test failed before the fix, and the script now holds.
