# A worker's first version since a recovery is never saved, if it published and closed while its agent was down

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: a published version is copied to three disks
- Test: `RecoveredFleet.SavesWhatAWorkerPublishesAsItEndsWhileItsAgentIsDown`
- Cost: none

## How it showed

The version kept one copy, while `--safe-to-stop` said yes. After the loss of that disk, fetches gave the version before, in 3 of 3 runs. It had never been confirmed as saved.

## Cause

Each start of the agent noted anew which versions were from before the recovery, and nothing saved those. It came with the fix of [a worse bug](unsaved-version-deletes-later-saves.md).

## Fix

[The version itself says when it was published](../../rules/a-lost-stay-outranks-no-later-save.md), so this one gets a writer. One that is from before is saved too, by a change of set, and until then its machine is not safe to stop. The finder's script holds.
