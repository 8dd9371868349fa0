# A worker that a recovery lacked never gets its state back, if a supervisor started it again before the dead witnesses were replaced

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `SoDoesOneWhoseEmptySetHasBeenNamed` in tests/record/recoveries_test.cpp
- Cost: each worker's first save after a recovery takes an entry

## How it showed, and its cause

**Takes** The documented recovery, from a record that lacks a joined worker. A supervisor opens that name between steps 3 and 4, and it publishes nothing. After step 4 a machine returns with the later record.

**Seen** j0 logs "worker a, which the recovery lacked, cannot come back: another has its name", and `fetch a` exits with 1: 3 of 3. If the stand-in first opens after step 4, it gets `precious`: 2 of 2.

**Cause** (read) A worker that is added while `awaits_lost_changes()` gets a scattered set. Upkeep replaces that with a named one as soon as all have answered, although it has no version, and `make(ReplaceSet)` sets `has_had_set`. `Salvage::gives_way` takes that to mean that it has saved.

## Fix

After a recovery, [a set has no writer until its worker publishes](../../rules/a-lost-stay-outranks-no-later-save.md), and only a set with a writer counts for `has_had_set`. A first save takes a new term, so the stand-in's retirement, which expects the term, cannot delete one. Going back to term 0 would have let late changes in. The finder's script holds.
