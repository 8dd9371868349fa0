# Pipeline: a scale-in loses the samples of an ingest whose agent is restarting

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8
- Test: `test_a_scale_in_waits_for_an_ingest_whose_agent_is_away` in tests/cli/test_pipeline_hand_overs.py
- Cost: a silent ingest holds a scale-in up for `-give-up`

## How it showed, and its cause

**Takes** Plain use: the autoscaler scales in during a rolling restart of agents. The agent is back in 3 s, within `delivery_timeout`.

**Promise** O8: "scaling (`SIGUSR1`) lose[s] nothing". operations.md: "no message fails if it is back within `delivery_timeout`".

**Seen** [9168, 9723] of 10,700, and 66 batches `not_delivered`: 3 of 3. With one after the other, none: 3 of 3.

**Cause** (read) `leave` (retiring.go) takes one second without a message for "the ingests have heard".

**The finder's idea for a fix** Ask each member of the group `ingest` until it has the group's new `version`, and has flushed its channel. Or let ingests keep batches until their outcome, and shard `not_delivered` ones again, which also mends pipeline-move-loses-samples.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). The leaver asks each ingest.
