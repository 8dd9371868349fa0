# At an accepted `agent_memory`, the loss of two machines of five stops most saves

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S7, S12, S16
- Test: `FullIndex.StillTakesTheCopiesOfTwoLostMachines`
- Cost: none

## How it showed

At the least bound, with 60 workers a machine that had each published in four incarnations, 47 of 60 saves failed.

## Cause

The index has room for three times the mean of other machines' workers, and charged each of their versions for the tables of a save, which only the worker's own machine keeps.

## Fix

Those versions are charged half, so six times the mean fit. That covers the loss of just under half of a fleet. A full index is logged, with the cure. Planning for more would have raised the least bound, and refused fleets that run today.

At the least bound, a machine that is alone in its zone among more than seven can still be left out of some sets.
