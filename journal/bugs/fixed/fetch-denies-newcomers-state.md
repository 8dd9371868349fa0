# `fetch` of a message's sender says that the fleet has no such worker, though it runs and has saved

- Rank: 1
- State: fixed
- Found by: an independent tester (a model)
- Promises: S2
- Test: `PublishedState.OfAnIdThatMayHaveJoinedIsNotDeniedWithoutTheWitnesses`
- Cost: a fetch of an id that was never given takes a round trip to the witnesses, and is `out_of_reach` without them

## How it showed

The asker's agent was paused while a worker joined, saved and sent to it. Of 20 fetches on receipt, 11 failed with `unknown_worker`, and all gave the state 0.3 s later.

## Cause

A message can overtake the record's entry for its sender, and the library took an id that this machine lacks for one that the fleet lacks.

## Fix

[Names are confirmed](../../rules/names-are-confirmed.md) in the library too. Unless the id is known to have retired, a fetch first asks the witnesses and looks again. If they do not answer, or the machine has no room for the worker, it is `out_of_reach`.

The test fails with `unknown_worker` once `make_snapshot` again refuses every id that this machine lacks. The finder's script, which also covers the second look, denied 0 of 20 fetches on 6f025c17.

`hold` now takes whoever [can be answered](reply-to-newcomer-refused.md). `freshest_exact` waits for the entry of a worker of which the asker has a stamp, which has no test.
