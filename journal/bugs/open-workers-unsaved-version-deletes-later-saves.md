# After a recovery, an idle worker's old unsaved version can replace later saves that the recovery lacked

- Rank: 1
- State: open
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: S1, S2
- Test: tests/bugs/open-workers-unsaved-version-deletes-later-saves.sh
- Cost: none

## How it showed

As in [unsaved-version-deletes-later-saves](unsaved-version-deletes-later-saves.md), but the old handle stayed open and idle. A confirmed version was lost, and a sure fetch gave the older one, which had never been saved, in 3 of 3 runs. The control held.

## Cause

By reading: `SetUpkeep::needs_writer` takes the unsaved version of a worker that still runs for one from since the recovery. It came with the fix of [a bug that any save after a recovery could meet](returning-machine-buries-saves-since-recovery.md), so that fix stays.

## Left to try

Nothing was built. Count such a version only while a `wait_for_copies` is pending.
