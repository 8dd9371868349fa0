# The `fleet recover` that a small fleet now needs after a power loss drops a confirmed join, and its id goes to another

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the core
- Promises: R6, N9, S15
- Test: `Recoveries.KeepAJoinThatEveryDiskHasOnlyAsAVote` in tests/record/recoveries_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: a joinable fleet of one or two (here three, after a `leave`), and a power loss within one sync of a change. By reading, a retirement or a change of group goes the same way, but no saved state does.

**Promise** R6: `join` adds a name "under an id that none has had". N9. S15: no operator is needed if all return.

**Seen** `first` opens with id 1. After the power loss and the recovery that the agents ask for, it is no member, and `second` gets id 1: 9 of 11. Control (three machines, so no recovery): 0 of 7. It needs a race, so one pass proves little.

**Cause** (read) The last decided entry may be on disk only as each witness's pledge. `Keeper::begin_new_lineage` starts from `current()`, and the pledge is dropped.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). The past includes the entry that the disk has accepted. Applying that value to the recovered record itself lost out: it may have been beaten by another, and a retirement in it would then delete state that was saved later. So a retirement or a change of group that was only a vote is still lost. The test failed without the fix, and the finder's script holds with it.
