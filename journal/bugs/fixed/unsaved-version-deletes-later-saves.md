# After a recovery, an old unsaved version makes a returning disk delete later, confirmed saves

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the fix of [returning-machine-buries-saves-since-recovery](returning-machine-buries-saves-since-recovery.md). That fix caused it
- Promises: S1, S2
- Test: `LostStay.IsNotOvertakenByAVersionThatWasLeftUnsavedBeforeIt`; `RecoveredFleet.*` for what must still be saved
- Cost: none

## How it showed

A worker published while its agent was stopped, closed, was taken over on another machine, and saved there. The fleet was recovered without that machine. When it returned, it freed its copy, and a sure fetch gave the version that was never saved, in 2 of 2 runs.

## Cause

[A set's writer is the record's evidence](../../rules/a-lost-stay-outranks-no-later-save.md) that its worker has saved since the recovery. `SetUpkeep::needs_writer` asked for one for any unsaved version, also one from before.

## Fix

Only a version that was published since the recovery needs a writer, and each says whether it was.

The first fix had the agent note each mailbox's newest version when it first had a lineage, and made an exception for a worker that still ran. [The note](first-version-since-recovery-stays-on-one-disk.md) and [the exception](open-workers-unsaved-version-deletes-later-saves.md) were each a bug.
