# While nothing can be saved, a worker that moves resumes from a sure `empty`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R15, S4
- Test: `WatchedAbsenceOfThree.SparesOneThatLeftItsUnsavedVersionOnAnotherMachine`
- Cost: none

## How it showed

With one machine of three down, a job published, closed and joined elsewhere. Its fetch was surely empty, and it was later removed as one that never published.

## Cause

The old machine [releases the worker](move-drops-last-version.md) if no set can be made, and nobody asked it after that.

## Fix

While fewer machines run than a set needs, fetches and the janitor ask them all about a worker that has moved. An old machine whose disk fails is not among them, and nor is it in the moment between a machine's return and the next set. Closing those gaps takes a field in the record. The test was not seen to fail without the fix.
