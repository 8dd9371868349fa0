# An agent that stalls just after meeting a neighbour counts a pause that never was, if that neighbour reboots

- Rank: 2
- State: fixed
- Found by: the simulator, seed 114006286 of 58b5d21
- Promises: K2, M9
- Test: `Machines/HiddenPause.ANeighbourThatWasHeardOnlyLateShowsNoneWhenItReboots`, `Simulator.PauseLookalikes`
- Cost: a pause that only booted neighbours show is missed if it is shorter than 0.1 s and their round trip

## How it showed

An agent that had been stopped for 2 s made up 2.04 s more, with every wall clock right.

## Cause

The only frame that it ever had from a neighbour's earlier boot had waited in its socket. So its lower bound on that clock was 2 s too low, and the gain of the next boot's wall clock was measured from that bound.

## Fix

A suspicion needs a gain by the upper bound too. The amount still goes by the lower, so that no age is short.
