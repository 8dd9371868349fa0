# A pause is never counted if the neighbours that boot during it went down well before it

- Rank: 2
- State: open
- Found by: an independent tester (a model), fixes to the answers
- Promises: M36, L1
- Test: tests/bugs/early-outage-hides-pause.sh, expected to fail
- Cost: none

## How it showed

The neighbours lost power 4 s before a pause of 10 s, and booted 3 s before its end. Messages with 9 s to live were handed over 17.5 s old.

## Cause

What is left of [pause-outlives-neighbours](pause-outlives-neighbours.md). A new agent proves a pause only if it has run for longer than the old one had been missed.

## Fix

Not tried. Here only the wall clock shows the pause, and a neighbour that boots with its clock set forward sends the same bytes. To take every such gain for a pause would be safe, but would expire messages early after such a boot.
