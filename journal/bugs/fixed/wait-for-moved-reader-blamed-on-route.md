# Messages that wait for a moving worker to start are blamed on the `route`, or not counted as slow at all

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), a user's real work
- Promises: H4, H13
- Test: `Recalling.AWaitForAWorkerThatMovesIsPutDownToItsReader`
- Cost: A wait for a worker that was last known to have ended is the `reader`'s, also if it has since restarted behind a cut

## How it showed

About 400 such messages were slow by the `route`. If the old machine stayed, none was counted.

## Cause

A closed worker counts as out of reach once its machine has left. And a sample was sent only to the machine that its receiver had at the last tick.

## Fix

A worker that is known to have ended holds its messages up itself, and a sample follows it.
