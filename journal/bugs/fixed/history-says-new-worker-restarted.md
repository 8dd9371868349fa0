# `history` and `why` say that a new worker "restarted" at its first start, if its column was reused

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: H6, R9
- Test: `NextOwner.HasNotRestartedAtItsFirstStart`
- Cost: none

## How it showed

A worker in a reused column had "restarted" after its only start.

## Cause

The log of incidents kept the last start by column.

## Fix

It begins again for each owner. [The rule](../../rules/tables-name-their-owner.md) has the rest.
