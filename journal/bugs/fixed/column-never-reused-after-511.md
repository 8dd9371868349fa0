# A column is lost for good after 511 reuses or moves, so memory grows with the names that there have been

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R9, Y6
- Test: `LateStays` in tests/sim/late_stays_test.cpp
- Cost: that of [late stays](moves-run-out.md)

## How it showed, and its cause

**Takes** Plain use, for long enough.

**Promise** R9: "A joined worker's column is reused after 15 s free". Y6: "Memory follows the joined workers that exist at a time". journal/joining.md knows the limit, but the manual and its known issues do not.

**Seen** 25 s after a worker with 511 moves retired, a new worker gets a new column: 3 of 3. After 10 moves it gets the old one: 2 of 2. That reuses count as moves is read, not run.

**Cause** (read) `RecordedWorker::has_spare_id` needs `moves < kMaxMoves / 2`, and `take_name_and_id` starts each owner at its predecessor's moves plus one.

## Fix

124ef0a4 had fixed it, and the finder's script holds there. The test came with that commit, and was not run without it here.
