# A worker that a recovery lacked is proposed only once, and if its id is taken by then, it vanishes with its saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: R21, S1
- Test: `ALostWorkerWhoseIdHasJustBeenTakenGetsAnother` and `ThePastOutlastsABootBeforeItIsAbsorbed` in tests/record/recoveries_test.cpp
- Cost: a second record on the disk and in memory until it is absorbed, and one more change for each machine after a recovery

## How it showed, and its cause

**Takes** A rare combination: a recovery from a record that is behind, and a worker that joins in the seconds around the others' return.

**Promise** R21: "A worker whose id was given away gets a new one and keeps its state". Also S1.

**Seen** All three log "it proposes them again", but the fleet never has `late`, a file's worker, and no `copies` file has its bytes: 3 of 3. If they boot 5 s later, it gives `precious`: 2 of 2.

**Cause** (confirmed from the bytes of `record`: each `AddWorker` has `takes_any_id` = 0) `Spreading::on(Pull)` serves a cached snapshot until it has been unused for 3 s, here from before `other` joined. `Keeper::replace` computes `lost_changes` once against that, and proposes them with no callback. They are refused as `taken`, and forgotten.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). The test failed without the fix, and the finder's script holds with it.
