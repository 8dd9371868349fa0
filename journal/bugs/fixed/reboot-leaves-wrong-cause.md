# A worker that closed just before its machine lost power is reliably called `crashed`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), known bugs
- Promises: L2, L7
- Test: `PresenceOfAWorker.ARebootNamesNoEndThatNoAgentSaw` in tests/sim/presence_test.cpp
- Cost: a worker that a reboot took is `never_started`, not `crashed`

## How it showed

The power went within milliseconds of `close`. After the boot, a reliable `silent` gave the worker as `crashed`.

## Cause

`Roster::update` took every worker that ran before a boot for crashed.

## Fix

[No cause is named that no agent saw](../../rules/only-causes-that-were-seen.md). The test failed before the fix, and the script now holds. `Roster.AWorkerThatItsMachineNoLongerListsAfterARebootDoesNotRun` demanded the old cause, and now demands the new one.
