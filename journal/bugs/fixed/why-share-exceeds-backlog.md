# A sender's share of a backlog could exceed the whole

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: H2
- Test: `HealthOfAFleet.TheSharesOfABacklogAddUpToItWhileItGrowsAndDrains` in tests/sim/health_test.cpp
- Cost: a backlog's total is up to a second old

## How it showed

`why` said "2622 of 2503 unread messages", and the page's "Filled by" lagged its total.

## Cause

The total came with each bulletin, and the shares once a second.

## Fix

The report carries its own total. A share that only the sender's agent knows is held to what the named ones leave.
