# One old disk replaces the record of a fleet that was founded again: its workers vanish, and a sure fetch gives the old fleet's state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: S1, S2
- Test: `AnOldOnesRecoveryDoesNotOutrankANewOne` in tests/record/recoveries_test.cpp
- Cost: to end a rivalry of two foundings, `fleet recover` must run on a machine that has met the rival

## How it showed, and its cause

**Promise** S1, S2: a fetch returns the saved version or a later one, or says that it may be out of reach. Only src/protocol/record/README.md admits the case.

**Seen** Within a second of j's start, five healthy witnesses adopt its record. Two workers with saved state no longer exist, a running one is evicted, and nothing can be saved. After the `fleet recover` that the errors advise, those two are still gone, and `fetch a` exits with 0 and gives "old a", though "new a" was saved. 2 of 2. Control (no earlier recovery): all is kept, 3 of 3.

**Cause** (read) `Spreading::is_ahead` (src/protocol/record/spreading.cpp) ranks lineages by their count of recoveries alone. `Keeper::replace` keeps the lost changes only as petitions in memory, and they were never made.

## Fix

The record keeps its origin, the lineage of its first entry. One of another origin is a rival, however often it was recovered. A recovery lists the origins that its agent has met, and numbers its entries above theirs. Comparing the wall clocks of the two would have needed no meeting, but no other safety rule here trusts a clock. The test failed without the fix, and the finder's script holds with it.

Two foundings that were both made in format 1 have no origins to compare. And copies do not name their founding, so once the old disk has followed, its copy of a worker with the same owner and more moves could still win. That was read, not seen.
