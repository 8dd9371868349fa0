# After a second copy of a machine was refused, the original is never safe to stop while two machines are away

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: U5, N13
- Test: `RefusedClones.DoNotKeepTheOriginalFromStoppingWhileTwoAreAway` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

A second copy of a machine was refused. Later, with two others down, the original was never safe to stop.

## Cause

The copy sent its own proposal with its floors, so it became that machine's floor with no vote. The original took that for a clone that may have run, and its pledges were void.

## Fix

A machine that has no era yet leaves itself out of the floors that it sends. A clone that some witness has voted for still leaves that doubt, rightly. The test failed before the fix and passes now, and the script and its control hold.
