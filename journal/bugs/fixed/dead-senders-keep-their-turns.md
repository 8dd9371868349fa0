# Dead senders kept their places in a receiver's queue for room, and stalled the living

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: O1, O6, O17
- Test: `SharedPools.DeadSendersLoseTheirTurnsAtRoom` in tests/sim/shared_pools_test.cpp
- Cost: none

## How it showed

After 96 senders of 1 MiB died with their machines, an idle reader got one or two messages in 5 s from two living ones.

## Cause

Nothing removed a waiter. Each was granted its room in turn, and kept it for a lease.

## Fix

[A lost machine holds nothing](../../rules/a-lost-machine-holds-nothing.md). The test failed before the fix. The script failed before, and holds now. A sender whose waiting messages have expired still costs one lease.
