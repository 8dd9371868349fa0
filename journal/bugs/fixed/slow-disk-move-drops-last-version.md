# On a slow disk, a move drops the worker's last version with its old mailbox

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the core
- Promises: S4, S9
- Test: `LargeMovers.AMailboxOutlastsItsMessagesWhileItsVersionWaitsForASlowDisk`
- Cost: a moved worker's old mailbox keeps its memory until its last version is handed on, so a new worker on a full machine may wait for that

## How it showed

Twenty workers each published 1 MiB, closed and joined elsewhere, while syncs on their machine took 800 ms. Three to six of them resumed from an older version, given as sure, in 3 of 3 runs. It is what was left of [move-drops-last-version](move-drops-last-version.md).

## Cause

A version waits in its mailbox until the store has room. `Residents::sweep` removed a departed worker's mailbox after twice `delivery_timeout`, which bounds its messages but not its state. Nothing was then left to hand on, so the machine released the worker.

## Fix

The mailbox of a worker that is not retired stays for as long as that worker is held for its state. That ends if the disk fails, or no set can be made. Without the fix, 16 of the test's 20 workers lost their version.
