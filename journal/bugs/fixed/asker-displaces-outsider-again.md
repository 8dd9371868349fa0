# A coordinator that is a worker again pushes the only outside holder out of its own answers

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A7
- Test: `RecallingAmongMany.AnAskerDoesNotPushOutTheOnlyOtherOutsideHolder`
- Cost: none

## How it showed

From its second answer on, a worker that asked was given only holders on the winner's machine.

## Cause

It became a holder by asking, and took one of the two places that are kept for other machines.

## Fix

The next two such holders now keep their places ahead of any that no answer names. There are still ten places, so eight distinct winners and readers can leave them none.
