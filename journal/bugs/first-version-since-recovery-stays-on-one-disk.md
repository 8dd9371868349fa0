# A worker's first version since a recovery is never saved, if it published and closed while its agent was down

- Rank: 3
- State: open
- Found by: an independent tester (a model), who tried the last fixes of saved state and edits
- Promises: a published version is copied to three disks
- Test: tests/bugs/first-version-since-recovery-stays-on-one-disk.sh
- Cost: none

## How it showed

The version kept one copy, while `--safe-to-stop` said yes. After the loss of that disk, fetches gave the version before, in 3 of 3 runs. It had never been confirmed as saved.

## Cause

By reading: each start of the agent notes anew which versions are from before the recovery. It came with the fix of [a worse bug](unsaved-version-deletes-later-saves.md).

## Left to try

Nothing was built. Spread it by a change of set that names no writer.
