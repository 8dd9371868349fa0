# A running worker in a reused column is called `never_started`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `Retiring.LeavesNothingThatSpeaksForTheNextOwnerOfTheColumn`
- Cost: none

## How it showed

Its machine was unheard. One that had booted since listed it so, in a reliable `silent`.

## Cause

A row still had a stamp of the column's earlier owner. An answer about another owner's incarnation was turned into `never_started`, which is right only for an id that has been given up.

## Fix

Lives and stamps of earlier owners are left out before the cause is found.
