# Pipeline: after a crash in a scale-in, the next plain deploy counts the handed-over table twice, for good

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8, O9
- Test: `test_a_hand_over_that_is_cut_short_counts_nothing_twice` in tests/cli/test_pipeline_hand_overs.py
- Cost: a keeper holds two copies of a table while it pulls that anew

## How it showed, and its cause

**Takes** An ordinary fault: a kill while a hand-over waits behind a new owner's backlog. The coordinator then orders a restart.

**Promise** O8, O9: the totals hold through deploys, scaling and crashes. retiring.go: "After a crash, a successor must not count them again".

**Seen** 12,100 were sent. The query is right after the restart, and gives [16038, 16121] after a `SIGTERM` deploy: 4 of 4. With no scale-in it stays right: 3 of 3.

**Cause** (read) The successor starts empty under the same id. Its keepers' `table.pull` (pulling.go) starts its cursor over, but merges into the copy that it has, so every old row stays. The next successor pulls those, and a query from a keeper has them too.

**The finder's idea for a fix** When `pageAt` starts a cursor over, pull into a fresh table, and swap it in at `Done`.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). The successor no longer starts empty. A keeper that starts over also replaces its copy, where it used to merge.
