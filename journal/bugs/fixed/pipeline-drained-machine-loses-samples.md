# Pipeline: emptying a machine that has an ingest and an aggregator loses samples, and nothing counts them

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8, O9
- Test: `test_nothing_waits_at_an_ingest_for_an_aggregator_that_moves` in tests/cli/test_pipeline_hand_overs.py
- Cost: a stopped ingest can stay for `delivery_timeout`

## How it showed, and its cause

**Takes** Plain use: a node drain. One aggregator moves, and the ingest stops before that one runs again.

**Promise** O8: "Deploys..., moves... and scaling lose nothing, one aggregator at a time". O9: "`/stats` counts each".

**Seen** [6273, 6245] of 7,000, with a `delivery_timeout` of 2 min. The ingest logged one line and exited with 0, and its successor's `/stats` is empty: 4 of 4. If the aggregator runs first, nothing is lost: 2 of 2.

**Cause** (read) `closeWorker` (main.go) waits 2 s, "since the agent still delivers what is under way". That ends when the ingest joins elsewhere, or its machine leaves. `ingest` never asks `EarlierOutcomesLost`.

**The finder's idea for a fix** Let an ingest stay until its send buffer is empty (`Stats`), or exit with 1, and show lost outcomes at `/stats`. ops/kubernetes/workers/main.go also gives up after 5 s of its 60.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). A mover gives up its keys first, so nothing waits for it. An ingest also stays until its send buffer is empty, and exits with 1 if a batch fails meanwhile, which has no test. That wait alone was the first idea, but it hangs a drain that starts the aggregator only after the ingest has ended.
