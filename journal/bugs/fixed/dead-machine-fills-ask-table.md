# One dead machine stopped healthy channels for 5 s, by filling the table of questions

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: O1, O17
- Test: `DeadMachine.DoesNotKeepOthersFromAskingForRoom` in tests/sim/shared_pools_test.cpp
- Cost: none

## How it showed

With over 4,096 open channels to a paused machine, traffic to a healthy one fell from 792 messages a second to almost none for 5 s.

## Cause

The reset of the session asked about every channel. Those asks could not be written, and filled the one table. A healthy channel's request for room was dropped, but counted as made.

## Fix

[A lost machine holds nothing](../../rules/a-lost-machine-holds-nothing.md). An ask that was not opened is made at the next review. The test failed before the fix. The script failed before, and holds now: the longest wait is 9 ms.
