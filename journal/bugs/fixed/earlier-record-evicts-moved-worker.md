# A record that lacks a move evicted the worker that was running by it

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: L2, L7
- Test: `Moved.ItRunsOnThroughARecoveryThatHasMissedItsMove` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

A running worker was called `closed`, in 3 of 1,000 ordinary seeds and 7 of 400 that were heavy in moves.

## Cause

The first entry can come from an older file, and a recovery from an older record. Either put the worker back on its old machine. The move was then made again, and held the worker until that machine had released it. Each step could evict it.

## Fix

A machine keeps in force a move by which a worker has opened there, until the record has as many. No hold applies to an incarnation that already runs by that move.
