# A worker that a recovery lacked comes back on an unrelated machine, which has taken its machine's id

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: R21
- Test: `ALostWorkerFollowsItsMachineToANewId` in tests/record/recoveries_test.cpp
- Cost: a lost machine whose id was taken is awaited until it returns or is written off

## How it showed, and its cause

**Promise** R21: a machine that returns with a later record proposes again what a recovery lacked.

**Seen** j joins again under a new id, but its worker `a` is listed on k, and `open` on j without `join` fails: 2 of 2. Control (no k): it is on j and opens, 2 of 2.

**Cause** (read) `lost_changes` (src/protocol/record/lost_changes.cpp) keeps a worker's machine id without checking that the id still has the same name.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). Machines are matched by name. One whose id is taken is added under another, and its workers wait for that. The test failed without the fix, and the finder's script holds with it.
