# While a clone stands in for a cut-off machine, its running worker is reliably called `crashed`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), history
- Promises: K2, L2
- Test: `PresenceOfAWorker.ARebootNamesNoEndThatNoAgentSaw` in tests/sim/presence_test.cpp, and the check `cause` of the simulator
- Cost: a worker that a reboot took is `never_started`, not `crashed`

## How it showed

A machine was cut off, and a copy of it booted on the other side. Its worker went from `none` to `crashed` in reliable answers while it ran. The chaos checker had seen this, and had been eased to allow it.

## Cause

To the others a clone is a reboot, and they took every worker that ran before a boot for crashed.

## Fix

[No cause is named that no agent saw](../../rules/only-causes-that-were-seen.md). The test failed before the fix, and the script now holds.

Messages that had left for that worker still end `unknown` as soon as the clone is heard, as after a reboot. That is true of them.
