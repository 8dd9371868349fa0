# `freshest` reliably says that nobody knows a subject, while a running worker does and the clerk says `forgotten`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: A1, A5
- Test: `Recalling.SubscribersLearnThatAHoldersIncarnationHasNoPlace`
- Cost: none

## How it showed

The clerk said `forgotten`, while its subscribers were reliable and empty.

## Cause

An incarnation that found no place counted as no change, so subscribers renewed their old omissions.

## Fix

It is a change, as [a floor that rises](renewal-keeps-a-low-floor.md) is.
