# Go: `Close` could skip its handlers' grace

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the clients
- Promises: O6
- Test: `TestCloseWaitsForAMessageThatIsBeingTaken`
- Cost: none

## How it showed

In about 1 of 100 closes, a message that had just been received could not be confirmed.

## Cause

`Close` looked for unsettled messages while a receive that had passed the check of `closing` was still waiting for its turn.

## Fix

`Close` first waits for that receive, as `Abandon` does.
