# An optional worker that closes just after its agent's SIGTERM is listed as silent while its machine stays off

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), earlier bugs
- Promises: A18
- Test: `OptionalWorkers.AreExcusedIfTheyCloseJustAfterTheirAgentIsToldToStop`
- Cost: an agent takes 0.5 s to stop while an optional worker stays open. It serves meanwhile

## How it showed

An optional worker closed 50 ms after its agent's SIGTERM, and was listed as `machine_unheard` 12 s later.

## Cause

A stopping agent tells only of the closes that have already happened.

## Fix

It waits for up to half a second while an optional worker is open. It cannot tell a shutdown from its own restart, in which no worker will close, so the wait must be short. A worker that takes longer needs its agent stopped after it.
