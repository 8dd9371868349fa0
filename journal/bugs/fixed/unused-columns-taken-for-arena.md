# The view's unused columns are never freed, and hold its arena back

- Rank: 3
- State: fixed
- Found by: CI, and traced by a reviewer (a model)
- Promises: the memory bound
- Test: `SharedFiles.ReleaseUnusedColumnsWithoutARoundOfTheArena`
- Cost: none

## How it showed

`Arena.IsReleasedOnlyOnceNoQuestionCanBeReadingIt` failed now and then, and in half of the runs with slow syncs.

## Cause

`SharedFiles::release` took any part of the view for the arena. Each release of columns that had been allocated ahead so began a round, which waits for a call of every handle, and freed only the arena.

## Fix

Only a part of the arena begins a round. No client reads columns beyond those in use, so they go at once.
