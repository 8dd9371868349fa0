# A worker moved while its machine is down: the new home vouches for an old version while later ones are saved, and the worker resumes from it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S3, S4
- Test: `Moved.ItsOldHomeSavesNothingThatTheNewOneWouldDeny` in tests/sim/moved_workers_test.cpp
- Cost: A moved worker is evicted as soon as any machine in reach has the file

## How it showed

A worker was moved while its machine was down. That came back with the old file and saved 30 versions, and the new home vouched for the one before the move.

## Cause

The new home had all that was saved when it asked, and nothing stopped the old one from saving more. The other keepers never passed those on, since each new version put off their hold-down.

## Fix

Keepers fence the old stay. The hold-down now runs from the oldest version that a machine lacks. See [the rule](../../rules/moves-is-a-fence.md). The test failed before the fix and passes now, and the script and its control hold.
