# After an upgrade with a file that lacks a 0.4.0 worker, the next worker to join gets that one's saved state as its own

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S4, N9
- Test: `KeptCopies.OneWithNoOwnerIsNotAJoinersAndOutlastsIt`; `UpgradedRecord.KeepsTheIdsOfOwnerlessCopiesForTheFile`
- Cost: none

## How it showed, and its cause

**Takes** A slip in the upgrade (all agents start with the file from before the last `fleet add worker`), and then any `join`. A worker's line that was deleted while the 0.4 fleet was stopped should do the same.

**Promise** S4: `fetch` gives a version that this worker published. N9: "No two workers of a fleet ever have the same id".

**Seen** `b` has never published, and `fetch b` prints "the state of a" and exits with 0: 2 of 2. With the right file it exits with 1.

**Cause** (read) Blocks of format 1 have `kAnyOwner`, which `Store::adopt_scanned` and `follow_owner` give to whoever has the id. `next_worker_id` hands out the lowest free one. `SetUpkeep::is_term_spent` then makes a set for the copy.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). Joiners skip the ids of ownerless copies, and the store gives none to a worker that joined. The finder's script holds. The second test uses the new change, so it was not run without the fix.
