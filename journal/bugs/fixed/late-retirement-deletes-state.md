# A retirement that is made late deletes what a successor has saved

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S4
- Test: `Retiring.ThatIsMadeLateTakesNothingThatASuccessorHasSaved`
- Cost: a round trip to the set before each retirement, and one more step of `remove_after` before state is deleted

## How it showed

With the witnesses paused, `close` failed to retire a worker. A successor opened in place and saved. The witnesses then made the old proposal, and the saved version was deleted. Removal after `state_retention` did the same to a worker that was saving behind a cut.

## Cause

A retirement expected only the worker's revision, which neither a start nor a save changes.

## Fix

It now follows the rule of every other change of a set: seal first, and expect that term. Holding back the successor's start would have needed a mark that outlives a reboot, and would not have helped the janitor. That one also waits until the newest version has stood for a second, since a save can come before word of its worker's life.
