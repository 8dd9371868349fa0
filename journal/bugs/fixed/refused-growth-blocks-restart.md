# A fleet file that was refused for lack of room left a half-made mailbox, and the agent then could not start

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), stress
- Promises: R8
- Test: `Outgrown.AFileThatIsRefusedForLackOfRoomLeavesNothingBehind` in tests/sim/turnover_test.cpp
- Cost: none

## How it showed

A worker was added while the run folder had a few MiB free. The file was refused. With the old file back, every start failed to allocate for that worker.

## Cause

The worker was admitted before its send blocks were allocated, and a refused reload restored only the file and the plan.

## Fix

New workers are admitted all or none, and a refused reload follows the old file again. A start allocates nothing for a mailbox that is not wanted and never worked. The test failed before the fix. The script failed before, and holds now.
