# Two machines that are paused together never count the pause, if their other neighbours reboot meanwhile

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to the answers
- Promises: M36, L1
- Test: tests/bugs/fellow-guest-hides-pause.sh, expected to fail
- Cost: none

## How it showed

Messages with 9 s to live were handed over 13.4 s old, and a reliable `silent` gave a short age.

## Cause

What is left of [pause-outlives-neighbours](pause-outlives-neighbours.md). Any neighbour that was known before ends the suspicion, and one that was paused too shows no jump.

## Fix

Not tried. Only the replaced copy's own word could end it. Then a clone with a wall clock that is ahead would pass for a pause in any fleet, which errs on the safe side, but needs a sweep of the simulator's clones.
