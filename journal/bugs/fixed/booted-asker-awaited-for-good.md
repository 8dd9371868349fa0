# On a machine that boots after a last reader's machine has died, `freshest` stays `awaited` for good

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A1, A9
- Test: `RecallingAmongMany.AMachineThatBootsAfterTheLastReadersDeathGetsReliableAnswers`
- Cost: The away floors also count after a start on a machine that was unheard

## How it showed

A machine that booted after the last reader had died stayed `awaited`, also in `freshest_exact`.

## Cause

It never got the dead machine's roll, so that reader was only overdue, and raised the floors each time that it lost its place.

## Fix

A holder whose start was never told is away if no route leads to the machine of its stay. So that this does not bring back [the returned holder](returned-holder-missed-for-good.md), the first report from an unheard machine counts as a return.
