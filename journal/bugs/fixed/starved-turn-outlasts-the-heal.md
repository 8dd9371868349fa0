# The simulator reports no progress while it still withholds the CPU from an agent

- Rank: 3
- State: fixed
- Found by: the simulator, at seed 770110
- Promises: none: the simulator was wrong
- Test: none but the seed, on ed01f921
- Cost: none

## How it showed

`no progress: at 13.088509, a change of the fleet is not complete`, among 39 machines. Nobody heard m0 after the heal, and it never read its new file.

## Cause

A turn's length is fixed as it begins. The agent of m0 had 3/1000 of a core, and began a turn of 26 ms of work at second 6.9. The heal at 8.1 gave the core back, but the turn still lasted until 15.5. So the agent took no step in the 5 s that the check allows.

## Fix

The heal ends such a turn, as it ends a pause. Nothing before the heal changes, nor does any limit. With that change alone the seed passes on ed01f921.
