# Links outside the grid stay open after a short cut

- Rank: 3
- State: fixed
- Found by: a developer (a model), who ran a test with other delays
- Promises: none
- Test: `Grid.DirectLinksAreClosedOnceTheGridWorksAgain` in tests/sim/grid_test.cpp, which failed with 1 of 14 values of `HEARSAY_RIG_SEED`
- Cost: none

## How it showed

A machine was cut off from its neighbours in the grid, and dialled 24 others. It still had 20 of those links 30 s after the cut.

## Cause

The cut ended just as the links came to be offered, so the other ends had offered theirs and the dialler had not. They went on sending over them, and the dialler, which alone closed links, took that for need.

## Fix

An end that alone offers a link closes it too, once it has another way. No way between others leads over such a link, so many can close at once.
