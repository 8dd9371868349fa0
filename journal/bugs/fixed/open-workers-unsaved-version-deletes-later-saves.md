# After a recovery, an idle worker's old unsaved version can replace later saves that the recovery lacked

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: S1, S2
- Test: `LostStay.IsNotOvertakenByWhatARunningWorkerPublishedBeforeIt`; the other tests of `LostStay` and `RecoveredFleet` for two recoveries, and for what must still hold
- Cost: [such a version is never confirmed](save-confirmed-after-recovery-loses-to-lost-stay.md); at most one more change of set for each worker that has an unsaved version at a recovery

## How it showed

As in [unsaved-version-deletes-later-saves](unsaved-version-deletes-later-saves.md), but the old handle stayed open and idle. A confirmed version was lost, and a sure fetch gave the older one, which had never been saved, in 3 of 3 runs. The control held.

## Cause

A set's writer was both the only way to save a version, and the record's evidence that its worker had saved since the recovery. So `SetUpkeep::needs_writer` took the unsaved version of a worker that still runs for one from since the recovery: that worker may be waiting for it. This came with the fix of [a bug that any save after a recovery could meet](returning-machine-buries-saves-since-recovery.md).

## Fix

[A version says after how many recoveries it was published](../../rules/a-lost-stay-outranks-no-later-save.md), and one from before is kept by a change of set that names no writer. The later version of the lost stay still wins. The finder's script holds.

The first idea was to count such a version only while a `wait_for_copies` is pending. That was not built: a worker that publishes and then waits is the usual one, and it would have lost the later save all the same.
