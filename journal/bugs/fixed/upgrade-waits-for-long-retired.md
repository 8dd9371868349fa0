# After the upgrade from 0.2, one machine that was retired long ago makes every fetch out of reach, until it is written off

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: S9, U15
- Test: `RealCopies.OnlyMachinesThatTheOldAgentHadRetiredAreAccountedFor` in tests/runtime/copy_file_test.cpp
- Cost: With such a machine, the importing run already moves the incarnation record to format 2

## How it showed

After the upgrade from 0.2, one machine that had long been retired kept every fetch out of reach until it was written off.

## Cause

The fix of [retired-at-upgrade](retired-at-upgrade.md) had a record of format 1 account for nothing.

## Fix

The run that imports 0.2's state accounts for the machines that 0.2's own agent had retired, which its run folder shows. Without that folder, a `write-off` is still needed. The test is of new code, so it could not be run without it. The script failed before, and it and its control hold now.
