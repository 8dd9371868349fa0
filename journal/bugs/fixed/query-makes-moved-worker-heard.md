# Above 256 ids, a query about a moved worker's old event makes that event look new, and takes the worker off `silent(t, state)`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A4, A17
- Test: `RecallingUnasked.AQueryAboutAMovedWorkersOldEventIsNoNewsOfIt`
- Cost: A canvass for each move

## How it showed

After a query, an event of 14 s ago was 1.1 s old, and its worker was no longer listed as unheard.

## Cause

The new home had no standings, so it took the claim for the first that anybody had learnt of that event.

## Fix

An event of an earlier stay or boot is news only if it is above all that a recall found. [The rule](../../rules/unknown-is-not-never.md) has the rest.
