# For the first 0.7 s of a cut, a moved worker's old home vouches for the old version, though a later one is saved

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), core
- Promises: S4
- Test: `Moved.ItSavesNothingWhileAnOldHomeThatWasJustCutOffStillVouches` in tests/sim/moved_workers_test.cpp
- Cost: A moved worker's first save waits up to a second for a machine that has just gone

## How it showed

A machine was cut off as its worker was moved. The worker saved within 0.2 s, and its old home gave the old version as sure for 0.7 s.

## Cause

A machine counts others as heard for a while after a cut. The notice of a boot waited for that, and the notice of a move did not.

## Fix

A move is known only once every machine has answered its notice or has been unheard for a second. The test failed before the fix and passes now, and the script and its control hold.
