# A reply to a running worker in a reused column is refused with `unknown_worker`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: U6, S19
- Test: `Applications.ASenderThatIsNotYetInForceCanBeAnsweredAndHeld`
- Cost: none

## How it showed

With the server's agent paused for 0.1 s, 3 of the first 5 replies to new jobs were refused. Each was accepted 50 ms later.

## Cause

A column's owner changes before its mark of retirement is cleared. A send worked out the newcomer's id from both, and in between was one too high.

## Fix

One test, `has_retired`, says whether an id is known to be over. A send or a `hold` takes any other id from which this worker has read a message, and [a fetch](fetch-denies-newcomers-state.md) asks the witnesses about it.
