# A machine whose run folder was full got no message once the fleet grew past a multiple of 64 ids

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: R8, M2, A9
- Test: `Outgrown.AFullRunFolderTakesOrdinaryGrowth` in tests/sim/turnover_test.cpp
- Cost: the run folder holds room for up to 256 more worker ids

## How it showed

A 65th worker was added on another machine. A message between two old workers was neither delivered nor failed in 12 s, and the full machine counted 482 malformed records.

## Cause

Growing the tables allocates in every mailbox and in the view. When that failed, the record counted as malformed.

## Fix

[A row that does not fit is not malformed input](../../rules/a-row-that-does-not-fit.md). Past the room that is kept ahead, such messages time out and the links stay: `Outgrown.MessagesThatAFullRunFolderCannotHoldTimeOutAndLaterOnesArrive`. The simulated run folder could not be full before. The test failed before the fix. The script failed before, and holds now.
