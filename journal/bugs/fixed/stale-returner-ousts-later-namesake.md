# After a recovery, saved state is deleted from all three disks if a machine with a middling record returns before those with the latest

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: R21, S4, R8
- Test: `MiddlingRecord.OustsNobodyIfItReturnsFirst` in tests/record/recoveries_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: a recovery that lacks two owners of one column, and a machine that knows only the first.

**Promise** R21: a machine that returns with a later record proposes again what a recovery lacked, and the worker keeps its state. S4. R8.

**Seen** m5 restores the `job` that had retired. The five then log "worker job, which the recovery lacked, cannot come back: another has its name", and its last save goes from 3 disks to 0: 2 of 2. `fetch job` on m1 then knows no such worker, though `fleet show` there lists it. With SECOND_NAME=other, the later worker gets a new id, its state is deleted too, and `fetch` surely says that it has none. The control has m5 return last, and passes.

**Cause** (read) A restored worker's `added` is the entry that restored it, which every superseded record `lacks`. So `then_.shows_end_of` is false and it is not `is_undead`; `is_restored` also rules out `is_stand_in` (record/lost_changes.cpp). `Past::absorb` then forgets the superseded record, and `drop_unclaimed` erases the copies. Having the store go by `RecordedWorker::owner` would mend only SECOND_NAME.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). A restored worker keeps the entry that first added it. A later record of that history which lacks it shows that it had retired. The finder's script holds. The test was not run without the fix. [The random test](recovery-confuses-namesakes.md) failed in the same way.
