# While machines were away, healthy channels with an expired message got no outcomes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: O1, M9
- Test: `DeadMachine.DoesNotKeepOthersFromAskingForFates` in tests/sim/shared_pools_test.cpp
- Cost: none

## How it showed

With over 1,024 expired messages on their way to paused machines, another that expired at a healthy reader had no outcome for 17 s.

## Cause

Each review asked the unreachable machines again, which kept the one table of fate asks full.

## Fix

[A lost machine holds nothing](../../rules/a-lost-machine-holds-nothing.md). The test failed before the fix. The script failed before, and holds now: 111 ms.
