# A reliable `freshest` names the keeper of an older state, if a later one under the same stamp is left out

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to messages and answers
- Promises: K2
- Test: `sim.TiedKeepers.*`
- Cost: none

## How it showed

Two sends shared a stamp, and a worker that had just been added held the later one. On a machine without the new file, 25 of 25 answers were reliable and named only the keeper of the earlier one.

## Cause

Tables rank keepers by stamp and then by send count, but [the new doubt](older-file-hides-best-holder.md) compared stamps alone. So did the older rule that leaves out a keeper which is far behind.

## Fix

Both use `is_later`. The first test for the new worker passed without the fix: no message had followed, so the answer was in doubt for another reason. It now also shows that the doubt ends when that keeper lets go.
