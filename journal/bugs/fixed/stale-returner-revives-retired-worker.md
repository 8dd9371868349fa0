# After a recovery, a machine with a middling record brings a retired worker back, and evicts the running one of that name

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: R8, R6, R7
- Test: `MiddlingRecord.RevivesNobodyIfItReturnsLast` in tests/record/recoveries_test.cpp
- Cost: one more kind of change

## How it showed, and its cause

**Takes** A rare combination: a recovery that lacks two owners of one column, and a machine that knows only the first and returns last. `stale-returner-ousts-later-namesake` is the other order.

**Promise** R8: a retired worker is removed. R6 and R7: a joined worker runs until it is taken over or retired.

**Seen** When m5 returns, the running `job` (id 2, on m2) gets `Evicted` in place of its message, and the record has `job` as id 3 on m0, where none runs. With ALONE=1 the retired `job` is simply a member again. 3 of 3, and 0 of 3 on 0127566e. In the control m5 has seen the retirement.

**Cause** (read) `Evidence::shows_end_of` (record/lost_changes.cpp) ignores the column's later owner, since the recovered record `lacks` the entry that added the first. But that owner was itself restored from the same lost history. So the first comes back under a fresh id, and `is_stand_in` retires its namesake.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). The record notes, by `Absorb`, the latest record of each earlier lineage that has been restored whole. An earlier one then has nothing to add. The finder's script holds. The test was not run without the fix. If the middling record returns first, its retired worker stays a member unless its name or id is needed.
