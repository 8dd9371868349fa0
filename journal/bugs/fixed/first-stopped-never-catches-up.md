# Of three machines that are stopped one at a time, each on a yes, the first never catches up when it comes back

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator's tools
- Promises: S27
- Test: `Leaving.TheFirstToStopCatchesUpWhileTheLaterStayAway` and `LeavingAtRandom` in tests/sim/leavers_test.cpp
- Cost: `--safe-to-stop` waits for a machine that is back to catch up

## How it showed

Three of twelve machines were scaled in, each on a yes. The first was started again, and never caught up. Nor did a machine that was added while two were away.

## Cause

Only a machine's own pledge could help it, and that names none that left later.

## Fix

[Leavers](../../rules/leavers-hold-nothing-alone.md). The simulator had missed it, since it brings every machine back before it demands anything. `LeavingAtRandom` stops, cuts off and starts machines in any order, with up to five away, and demands that each catches up.
