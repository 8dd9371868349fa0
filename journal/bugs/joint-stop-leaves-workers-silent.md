# An optional worker that closes just after its agent's SIGTERM is listed as silent while its machine stays off

- Rank: 3
- State: open
- Found by: an independent tester (a model), earlier bugs
- Promises: A18
- Test: none yet
- Cost: none

## How it showed

An optional worker closed 50 ms after its agent's SIGTERM, and was listed as `machine_unheard` 12 s later.

## Cause

A stopping agent tells only of the closes that have already happened.

## Fix

Not tried. The agent would have to linger for a bounded time while workers are open, which lengthens each of its restarts.
