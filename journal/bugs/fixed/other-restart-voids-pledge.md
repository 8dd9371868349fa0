# With two machines away, one that was stopped on a yes never catches up if any other agent restarted while it was off

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator's tools
- Promises: S27, S28
- Test: `Leaving.EveryOtherAgentMayRestartAtOnceMeanwhile`, `EveryOtherMachineMayRebootInTurnMeanwhile` and `AMachineThatIsAddedMeanwhileCatchesUp` in tests/sim/leavers_test.cpp
- Cost: `--safe-to-stop` waits for a machine that is back to catch up

## How it showed

Two machines were away, and a third was off. One agent restarted, or a machine was added, and the third never caught up. Each stuck machine did the same to the next.

## Cause

Every machine that answered had to hold the pledge, in its agent's own memory, and to have caught up.

## Fix

[Leavers](../../rules/leavers-hold-nothing-alone.md). They are kept in shared memory, and handed to each machine that boots.
