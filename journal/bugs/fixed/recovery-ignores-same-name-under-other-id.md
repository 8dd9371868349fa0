# If a worker that a recovery lacked is started again by name, its saved state is deleted when the disks come back

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R21, S1, S2
- Test: `ANamesakeThatHasSavedNothingGivesWay`, `SoDoesOneThatHadRetired` and `ANamesakeThatMayHaveSavedStays` in tests/record/recoveries_test.cpp
- Cost: the stand-in is evicted, and joins again as the lost worker

## How it showed, and its cause

**Takes** The documented recovery from a record that is behind, and a supervisor that opens the worker with `join` meanwhile. It need publish nothing.

**Promise** R21: "A machine that returns with a later record proposes again what a recovery lacked". S1, S2.

**Seen** `fetch job` is `out_of_reach` while the three are off, and `empty` once they are back: 3 of 3. If it is opened only after that, `precious`: 2 of 2. With `RENEWED=1`, a sure fetch gives the state that `retire_at_close` had deleted.

**Cause** (read) `lost_changes` (src/protocol/record/lost_changes.cpp) finds the name in the recovered record, and takes it for the same worker without comparing ids. A joined worker's copies go by name and id (`owner_of`), so they stay unclaimed, and `drop_unclaimed` deletes them. No `AddWorker` is proposed here, so carrying the owner in that would not mend it.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). Workers are matched by owner, and that page says which of two namesakes stays. The test failed without the fix, and the finder's script holds with it. So does its variant with a retired namesake.
