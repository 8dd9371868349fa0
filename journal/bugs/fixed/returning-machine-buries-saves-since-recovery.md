# A machine that a recovery lacked returns, and its old version of a worker replaces what was saved since

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `test_a_disk_with_a_lost_move_gives_its_version_unless_one_was_saved_since` in tests/cli/test_record_past.py; `LostMove` in tests/record/recoveries_test.cpp
- Cost: each worker's first save after a recovery takes an entry; a byte for each worker in the record

## How it showed, and its cause

**Takes** The documented recovery (recover, then replace the dead witnesses), from a record that lacks one joined machine and a move onto it. That machine is off meanwhile, and boots later. No command follows its return.

**Seen** `a` saves `new` on m2. Once j is back, every fetch gives `before the loss`, with exit code 0: 2 of 2. If `a` never moved to j: `new`, 1 of 1.

**Cause** (read) `Salvage::restore_stay` makes the lost move again (`worker.moves > kept.moves`), though the worker has had a set and saved since the recovery. j becomes its home, and j's copy has more moves, so a higher stamp, and is spread to the set.

## Fix

[A lost stay outranks no later save](../../rules/a-lost-stay-outranks-no-later-save.md). The finder's script holds.
