# One full disk is not passed over for long: after 122 starts, no worker of that machine can save, though four good disks remain

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S23
- Test: `FiveCrowded.TheWorkersOfAMachineWithAFullDiskSaveOnOthers` in tests/sim/full_stores_test.cpp
- Cost: Such a machine fetches its own workers' state from others until its disk mends

## How it showed

With one full disk among five, no worker of that machine could save after 122 starts.

## Cause

A version that was not synced here stayed in memory for good, though three other disks had it.

## Fix

Its bytes are let go, and it counts towards making older incarnations obsolete. See [the rule](../../rules/unreadable-is-not-absent.md). The test failed before the fix and passes now, and the script and its control hold.
