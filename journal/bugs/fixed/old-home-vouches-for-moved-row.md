# After a move, the old machine keeps dating the worker's last row as fresh, so `known_by` says that it knows what it does not

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), history
- Promises: K11, K14, L1
- Test: `Moved.ItsOldHomeDoesNotDateItsLastRowAsFresh` in tests/sim/moved_workers_test.cpp
- Cost: What a row gained just before its worker left may never be reported

## How it showed

A moved worker had run elsewhere for 5 s. A machine that did not hear the new home gave its old row, with an age of 0.1 s.

## Cause

The old home went on reporting the evicted worker's row as unchanged.

## Fix

It reports no row of a worker that has left. See [the rule](../../rules/moves-is-a-fence.md). The test failed before the fix and passes now, and the script and its control hold.
