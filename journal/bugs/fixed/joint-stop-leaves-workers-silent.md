# An optional worker that closes just after its agent's SIGTERM is listed as silent while its machine stays off

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), earlier bugs
- Promises: A18
- Test: `OptionalWorkers.AreExcusedIfTheyCloseJustAfterTheirAgentIsToldToStop` and `AreExcusedIfTheyTakeSecondsToDrainAndFlush`
- Cost: an agent takes 0.5 s to stop while an optional worker stays open, and up to 5 s while one is closing. It serves meanwhile

## How it showed

An optional worker closed 50 ms after its agent's SIGTERM, and was listed as `machine_unheard` 12 s later.

## Cause

A stopping agent tells only of the closes that have already happened.

## Fix

It waits for up to half a second while an optional worker is open. It cannot tell a shutdown from its own restart, in which no worker will close, so the wait must be short. But a worker that has begun to close, or to drain as the last on its machine, shows that a close is coming, and gets 5 s in all. The hand-over of outcomes begins after that wait, so that it covers the worker's last confirmations.

[A later close](../close-after-agents-stop-is-untold.md) cannot be told.
