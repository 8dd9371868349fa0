# An agent that fell seconds behind never caught up

- Rank: 2
- State: fixed
- Found by: runs on real machines
- Promises: promise 7
- Test: `FallingBehind` in tests/sim/bases_test.cpp
- Cost: messages to an agent that is seconds behind are not `exact`

## How it showed

Under churn on 500 one-core machines, some receivers missed thousands of bases a second, and messages to them were refused or failed. On one host, a slowed agent took in a fifth of a load that it could have carried.

## Cause

A run that waited for longer than its base was kept was turned away, and came again with a whole row. That made the next ones wait longer.

## Fix

[Such runs carry the machine row](../../falling-behind.md). Each test failed without its half of that.
