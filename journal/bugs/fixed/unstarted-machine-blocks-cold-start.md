# With fewer than five witnesses, one listed machine that never started makes every fetch out of reach after an upgrade or a power loss of all

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: U1, S9
- Test: `FilesOfFour.ASpareThatNeverStartedIsNotMissedAfterAPowerLossOfAll` in tests/sim/fleet_files_test.cpp
- Cost: With three witnesses or fewer it remains, until that machine is started or written off

## How it showed

Four machines had a spare in their file that never started. After a stop of all four, every fetch was out of reach.

## Cause

Leaving it out took five witnesses that all answered, or most of them caught up.

## Fix

Four are enough, since a majority of four is three. With fewer, two lost disks can hide a start, as in [blank-disks-call-keeper-never-started](blank-disks-call-keeper-never-started.md), so agents only log what to do. See [the rule](../../rules/never-started-needs-proof.md). The test failed before the fix and passes now, and the script and its control hold.
