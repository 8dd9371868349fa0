# A reliable answer lacks a holder that has just come back from silence

- Rank: 3
- State: open
- Found by: an independent tester (a model), knowledge
- Promises: K2
- Test: tests/bugs/returned-holder-is-missed.sh, expected to fail
- Cost: none

## How it showed

The best of 23 holders stalled for four seconds. For up to 175 ms after `presence` showed it alive again, reliable answers named a lesser one. In the random run that found this, `feed_age` was 0.2 s, and the missing holder had known its stamp for 26 s.

## Cause

By reading: a holder that is away loses its place without raising the floors, so the last canvass still counts as proof when it returns.

Voiding every canvass when any worker returns would let one that keeps stalling spoil all answers. A fix needs a second floor, for holders that are away, which counts only after a return.
