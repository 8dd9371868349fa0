# A move that was made on an abandoned branch of the record leaves its worker unable to start

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: M1
- Test: `MovedAfterGrowth.AMoveOutlastsTheBranchOfTheRecordThatMadeIt` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

A simulated run failed `no progress`: two moved workers could start on neither machine, though a fleet file had their moves.

## Cause

An old disk took a machine back to when it was the only witness, which is past the record's limits. It made its file's moves alone. Then the other machine's longer history came as a snapshot, and replaced that branch. Both remembered the higher counts, and the file had been judged already.

## Fix

A snapshot that lacks an id, or has a lower count of moves, cannot follow from the record that it replaces. The machine then proposes what was lost, as it does after a recovery.
