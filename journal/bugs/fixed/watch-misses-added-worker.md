# A watch never tells of a new worker that started, or crashed, before this machine got the fleet file

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: F11, L17
- Test: `PresenceOfAWorker.AWatchTellsOfOneThatRanBeforeTheFleetFileCame` in tests/sim/presence_test.cpp
- Cost: none

## How it showed

Once the machine had the file, its `silent` listed the worker as crashed, but its watch had said nothing, and never did.

## Cause

Changes of workers that were not members were dropped, while their flags moved on.

## Fix

[A watch is the difference between two answers of `silent`](../../rules/watch-is-a-difference.md). The test failed before the fix, and the script now holds.
