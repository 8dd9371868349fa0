# A recovery that lacks a worker drops its first version, if that is not yet saved

- Rank: 3
- State: fixed
- Found by: a staged simulation, from a lead of an independent tester (a model)
- Promises: none
- Test: `LostJoin.*`
- Cost: while its disk fails, a machine keeps such a version in memory

## How it showed

A recovered record arrived while a worker's first version waited for the disks. Afterwards a fetch no longer gave that version. Its publisher had not been told that it was saved. It was not run on real programs.

## Cause

When an id loses its worker, `Store::follow_owner` sets that worker's copies aside. It set aside only blocks, and forgot a version that was still in memory. The write under way then ended, found no entry in the index, and freed its blocks. The mailbox's version counted as taken, so it was not read again.

## Fix

A version from a mailbox stays in the index until it is synced, for as long as its id has no worker. It is then [set aside](../../rules/a-copy-goes-on-evidence.md) like any copy, and goes back to its owner under whatever id. No question about such an id is answered, so nobody can take the version for another's.

If the recovered record gives the id to another worker, the unsynced version still goes. It was never saved, and the agent must then usually start afresh anyway.

## Wrong guesses

The first was that the change of set outlived its worker, since a first term is 0 also for a worker that the record lacks. A change now ends once its column has no worker, or another owner. By reading that prevents a null pointer, but the test still failed. It was wrongly recorded as fixed for a while, since a filter had left the test out.

Two more were dropped after reading:

| Option | Why not |
|---|---|
| Take the mailbox's versions again | A mailbox names no owner. A namesake with the same id would get the version, and so a set, and would then keep the lost worker and its saved state from coming back |
| Set the version aside in memory | If the worker never returns, its bytes take the room of other machines' copies |
