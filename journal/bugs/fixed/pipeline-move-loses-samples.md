# Pipeline: moving an aggregator that is over 5 s behind loses samples

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8
- Test: `test_nothing_waits_at_an_ingest_for_an_aggregator_that_moves` in tests/cli/test_pipeline_hand_overs.py
- Cost: none

## How it showed, and its cause

**Takes** Plain use, in a fleet with the default settings, as the README makes it.

**Promise** O8: "moves (`SIGUSR2`)... lose nothing". README: its backlog "is read first. Later messages wait at the ingests", with no limit named.

**Seen** A move with 11 s of backlog left [170862, 170717] of 174,800, and 129 batches `not_delivered`: 4 of 4. With no backlog, none: 2 of 2.

**Cause** (read) `aggregate` calls `StopReceiving` before it reads the backlog. Later messages wait only for `delivery_timeout`, and the ingest keeps nothing to send again. test_pipeline.py moves only aggregators that have no backlog.

**The finder's idea for a fix** Give the README's `init` a `--delivery-timeout` like the deploy's 10 min, and state the limit; but a take-over then stalls for as long. Or read on until the queue is short, and only then stop.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). A mover gives up its keys first, so no batch waits for it at an ingest.
