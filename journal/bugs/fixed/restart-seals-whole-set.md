# An orderly restart just after most witnesses are lost stops a whole set from saving

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S5, S14, S15
- Test: `WholeSets.AreNotSealedByARestartJustAfterTheWitnessesAreLost`
- Cost: a round trip to the witnesses before a set that could still save is sealed

## How it showed

All three members ran and had the copy, yet saves timed out and fetches were unsure.

## Cause

The stopping agent still had routes to the witnesses, so it sealed its sets. Only the record can end a seal.

## Fix

The witnesses must answer first. A loss of them between that answer and the entry still leaves the set sealed, and no protocol can close that gap: the proposal may have been made.
