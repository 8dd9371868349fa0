# Starts that keep failing run a machine's eras ahead of its clock, and its numbers then fall with a lost disk

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: N1
- Test: `FailedStarts.DoNotRunTheErasAheadOfTheClock` in tests/sim/failed_starts_test.cpp
- Cost: none

## How it showed

Seed 104000029 on 05039e0 had one machine, whose agent failed dozens of times a second on a failing disk. It then started, lost its disk, and gave a lower incarnation, though its clock was right. It was not staged on the real programs.

## Cause

Each start stored an era up to 160 ms above the last, and only then waited for the clock. Once the floor was a second ahead, the clock was taken for wrong, and an era was used before its time.

## Fix

A start waits for the clock to reach the floor before it stores anything. That wait was due anyway. The test failed before the fix and passes now.
