# An agent can crash if an answer makes it ask a machine that it has yet to meet

- Rank: 2
- State: fixed
- Found by: the simulator
- Test: `LogsAtRandom.SurviveAFillThatWakesAMachineNotYetMet`, which is one seed, and so holds only until the protocol changes
- Cost: none

## How it showed

As a segmentation fault in `Sessions::transmit`, in seed 66101040 of `LogsAtRandom` on 44f64ac1.

## Cause

`Sessions::serve_peer` kept a reference into its table of peers across `fill`. An answer about a change of set began to fetch from a machine with a higher id than any in that table. `wake` made the table longer, which moved it, and the reference was to freed memory.
It takes an agent that has not met that machine since it started. By reading, it needs no log, and 3cb2bf44 kept the same reference.

## Fix

The entry is looked up after `fill`.
