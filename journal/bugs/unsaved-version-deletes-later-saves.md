# After a recovery, an old unsaved version makes a returning disk delete later, confirmed saves

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried the fix of [returning-machine-buries-saves-since-recovery](returning-machine-buries-saves-since-recovery.md). That fix caused it
- Promises: S1, S2
- Test: `LostStay.IsNotOvertakenByAVersionThatWasLeftUnsavedBeforeIt`; `RecoveredFleet.*` for what must still be saved
- Cost: if a worker's first version since a recovery is unsaved when both it and its agent end, that version stays on its machine alone until the set next changes

## How it showed

A worker published while its agent was stopped, closed, was taken over on another machine, and saved there. The fleet was recovered without that machine. When it returned, it freed its copy, and a sure fetch gave the version that was never saved, in 2 of 2 runs.

## Cause

[A set's writer is the record's evidence](../rules/a-lost-stay-outranks-no-later-save.md) that its worker has saved since the recovery. `SetUpkeep::needs_writer` asked for one for any unsaved version, also one from before.

## Fix

An agent notes each mailbox's newest version when it first has a lineage. Only a later one needs a writer, or one whose incarnation still runs, since that may be waiting for it. An older one is still spread by the first change of set, which names no writer.

## What is left

A worker that ran on behind a cut, with an unsaved version, has that saved after the recovery, and is told so. This overtakes the lost stay, as its next publish would.
