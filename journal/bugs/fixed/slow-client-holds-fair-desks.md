# One slow client takes every desk that is given out in turn

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: O10, S11
- Test: `SharedDesks.QuickClientsTakeTurnsWhileASlowOneHasAllTheLongLeases`
- Cost: none

## How it showed

Beside a loop that turned every 4 s, twelve of a quick loop's 16 tasks got no answer in 20 s.

## Cause

The two halves of one fix undid each other. [The longest waiter](async-fetches-starved.md) was left only a desk of the half on which [slow clients](busy-loops-steal-fetch-desks.md) have long leases.

## Fix

Quick and slow clients each have a longest waiter, and each is left a desk of its own half. One mark with a flag would not do: a slow waiter would be the oldest for seconds at a time.
