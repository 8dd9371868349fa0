# A pause is never counted if the neighbours that boot during it went down well before it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: M36, L1
- Test: `NeighboursThatWentDownLongBeforeItShowItBeforeAnyAnswerIsReliable` in tests/sim/hidden_pause_test.cpp
- Cost: a machine that hears only a neighbour that has booted, a second or more before, takes a gain of that one's wall clock for a pause. Its ages are then too long, and its messages expire early, by that gain

## How it showed

The neighbours lost power 4 s before a pause of 10 s, and booted 3 s before its end. Messages with 9 s to live were handed over 17.5 s old.

## Cause

What is left of [pause-outlives-neighbours](pause-outlives-neighbours.md). A new agent proves a pause only if it has run for longer than the old one had been missed.

## Fix

Here only the wall clock shows the pause, and a neighbour that boots behind a cut with its clock set forward sends the same bytes. The pause is the safe reading. So a gain counts if the new agent had run for a second before it was heard, and no neighbour that was met earlier speaks within 1.2 s. A machine that had been hearing nobody is not reliable meanwhile.

- Without the second, every reboot in a fleet of two would turn the error of a hardware clock into a pause.
- A witness counts if it was met 2 s before. To ask that it was known before the outage would leave none in a fleet whose machines have all rebooted since.
- A first version waited 150 ms before it gave up being reliable, to spare ordinary fleets a flicker. The test caught a reliable answer in that time.

[What is left](wall-clock-alone-hides-pause.md) has no cure.

This guess has since been [replaced](../../rules/a-wall-clock-moves-no-time.md): such a pause is shown, and not counted.
