# A joined machine that a recovery lacked comes back with a worker's only good copy, and deletes it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: only a worker's retirement deletes its saved state
- Test: `AKeeperThatWasNotAskedHasASetReadAgainUnlessItsWorkerHasSaved` in tests/record/recoveries_test.cpp
- Cost: such a worker's saves wait again for every machine that the recovery knew or has got back, but for [one that has retired since](reread-waits-for-machine-that-left.md)

## How it showed, and its cause

**Takes** The documented recovery, from a record that lacks some joined machines, which are off meanwhile. The operator writes off the three machines that `fleet recover` names. Then the joiners boot. Three disks are lost in all, so this is past promise 8's two, but `a2` (set m4, j2, j0) lost only one of its own, and a worker that the recovery lacked altogether does keep its state.

**Seen** Workers that the recovery knew, with `new` on j0 and j2, are surely `empty` 15 s after those are back, and `copies_kept` has fallen there: 4 of 6 (in the others the set happened to move onto the keeper before the hold-down ended). If the joiners boot before the write-offs: `new`, 2 of 2.

**Cause** (read) After the write-offs each scattered set is read as empty and replaced. `make(AddMachine)` with `is_lost` calls `join_scattered_sets`, which touches only sets that are still scattered. So no reading asks the returning machine, and `Dropping::is_needless` frees its copies as `not_a_member`.

## Fix

A disk drops nothing while it has a past. It has each set that it was in scattered again, [unless that worker has saved since](../../rules/a-lost-stay-outranks-no-later-save.md). The finder's script holds.

The first try did that as the lost machine was added. The script still failed, most likely since a joiner is added by the member that it asks, before its past is looked at.
