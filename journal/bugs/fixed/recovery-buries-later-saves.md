# After a recovery that lacked a move, a worker's saves succeed, but every sure fetch gives an older version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the record and membership
- Promises: S1, S2, S4, N1, N3
- Test: `ALostMoveIsOutrankedThoughAnotherHasItsCount` in tests/record/recoveries_test.cpp
- Cost: such a worker is evicted once more

## How it showed, and its cause

**Takes** The documented recovery, from a record that lacks one move. The worker is taken over on a survivor, which booted earlier than its last machine. Then the others come back.

**Promise** S1 and S2: a fetch gives "that version or a later one". S4: "the last before the call, if the worker's machine is in reach". N1: each start's stamps "are above all of the worker's earlier ones"; N3's limits do not apply to a start after all have met.

**Seen** `job` opens anew after all five machines are back, under a lower incarnation than it had on m3, and saves `new`. All five then give `old`, as sure: 3 of 3. Without the lost move they give `new`: 2 of 2.

**Cause** (read; both incarnations have moves = 1) The lost move and the take-over have the same count, on different machines. `lost_changes` proposes only `worker.moves > kept->moves`, so nothing is done, and the machines' eras decide. `Saving` confirms a version that is below one which the set holds. It is journal/bugs/fixed/rival-moves-bury-saved-state.md by another way.

## Fix

[A disk keeps its past](../../rules/a-disk-keeps-its-past.md). A lost stay on another machine raises the worker's `moves` above its own, wherever the worker is now. No save can come before that, since the set stays scattered until the machine has answered. The test failed without the fix, and the finder's script holds with it.
