# New witnesses found a second record while the earlier machines are off

- Rank: 2
- State: fixed
- Found by: a staged history, replayed on named sets
- Promises: S3
- Test: `FilesOfThree.NewWitnessesDoNotTakeTheOldMachinesForOnesThatNeverRan`
- Cost: none

## How it showed

Three machines were switched off and retired, by a file that added five new witnesses. Those decided a first entry of their own. Fetches that trusted it said `empty` for a saved state.

## Cause

The first entry needs only the file's witnesses, and none of them had heard of the record.

## Fix

`founders_for` also waits for retired machines that are not written off, and for those whose ids are below every witness's.
