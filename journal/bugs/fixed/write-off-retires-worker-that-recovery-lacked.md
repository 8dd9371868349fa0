# A worker that a recovery lacked comes back as retired if its machine was written off, and its two good copies are deleted

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: S1, R21
- Test: `ALostWorkerOutlastsItsWrittenOffMachine` in tests/record/recoveries_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** The documented recovery from a record that is behind, and its own advice: "retire and write off each that is gone for good". The command says "Retired m2 and 0 workers".

**Promise** S1: a saved version survives the loss of any two disks, "short of retiring the worker". Nobody retired it. R21.

**Seen** Once m3 and m4 are back, `fetch late` gives `unknown_worker`, and neither `copies` file has its bytes: 3 of 3. If m2 is written off after they are back, `precious`: 2 of 2.

**Cause** (read) `lost_changes` (src/protocol/record/lost_changes.cpp) has `addition.worker.retired |= home->retired`, since `check_place` would refuse a worker on a retired machine. `Dropping` then deletes its copies at once.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). A lost worker is never retired for its machine's sake. It stays on the retired machine if it may outlast that, and otherwise goes to the one in service that has the fewest workers. The test failed without the fix, and the finder's script holds with it.
