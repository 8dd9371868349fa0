# An agent that restarts on a slow disk releases moved workers before their last versions

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the core
- Promises: S4, S9
- Test: `LargeMovers.ASlowScanReleasesNobodyEarly`, `LargeMovers.NorDoesItLetASuccessorOverwriteAVersion`
- Cost: after its agent restarts, a worker whose last version finds no room in memory moves or restarts only once `copies` is scanned

## How it showed

As in [slow-disk-move-drops-last-version](slow-disk-move-drops-last-version.md), with one restart of the old machine's agent. Of 20 workers, 10 to 13 resumed from an older version, given as sure, in 3 of 3 runs.

## Cause

A scan that has taken half a second counts as a failing disk, so that other machines' saves pass over it. The same test decided whether a version in a mailbox is still worth waiting for.

## Fix

`SeenState::awaits_store` now decides that, for a move, a `leave` and a restart in place. It gives up only on a disk that refuses or hangs. The restart in place had the same bug, as the second test showed.
