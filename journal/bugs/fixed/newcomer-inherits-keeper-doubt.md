# `freshest` about a new worker is unreliable for good, if its column's last owner had many keepers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), answers
- Promises: A1
- Test: `NextOwner.IsNotInDoubtForKeepersOfTheLastThatHadNoPlace`
- Cost: none

## How it showed

Every machine had the doubt `keeper` about a worker that nobody held. It was never released.

## Cause

[An earlier fix](old-id-names-keeper-that-let-go.md) left out a bygone owner's keepers, but not the bound on those that had found no place.

## Fix

That is left out too. Agents still recount such claims until their keepers let go.
