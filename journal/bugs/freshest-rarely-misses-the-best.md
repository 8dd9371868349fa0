# Under faults, a reliable `freshest` can rarely leave out a better holder or a later reader

- Rank: 2
- State: open
- Found by: the simulator
- Promises: K2, K18
- Test: `Simulator.FreshestMissesTheBest` in tests/sim/CMakeLists.txt, expected to fail
- Cost: none yet

## How it showed

The checks of every asker's reliable answers fail in about one seed in 1,000 to 2,000. Seed 71000111 (`wrong holder`) is one event short. Seed 71001352 on b699e63 (`wrong reader`) names no reader though one had read. That seed passes on later commits only because its run has shifted.

## Cause

Not traced. The two may have different causes.

## Fix

No fix has been tried yet.
