# Under a one-way cut, a moved worker's old home still vouches for the old version after a later one is saved

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: S4
- Test: `Moved.ItSavesNothingWhileAnOldHomeThatOnlyHearsStillVouches` in tests/sim/moved_workers_test.cpp
- Cost: A move within 5 s of any machine's silence waits 1.1 s to save, and a quick reboot 0.5 s longer

## How it showed

All that a machine sent was lost. Its worker was moved and saved a second into the cut, and for 0.1 s more the old home gave the old version as sure.

## Cause

The fix of [just-cut-home-vouches-after-move](just-cut-home-vouches-after-move.md) counted from when the old home was last heard. It goes on hearing until its links are given up.

## Fix

The wait now runs from when enough machines knew of the move, since whatever the old home heard after that has told it. A machine that has been silent for longer than any such link lasts is not waited for. The notice of a boot allows the usual half second for the same reason, though not the 3.8 s of a link that has been losing packets. The test failed before the fix and passes now, and the script and its control hold.
