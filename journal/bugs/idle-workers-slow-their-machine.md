# Idle workers slow their machine: 250 triple a request's cost

- Rank: 3
- State: open
- Found by: an independent tester (a model), loading 3cb2bf44
- Test: none
- Cost: none

## How it showed

Beside 250 workers that only wait in `receive`, a request costs the agent over three times as much. With 1,000, it serves about 900 a second.

## Cause

Each turn and each tick visits every resident. [Idle workers](../idle-workers.md) has the profile, and a trial that takes them out of the turn.
