# Pipeline: a scale-in retires, and exits with 0, although its hand-over failed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8, O9
- Test: `test_a_scale_in_waits_for_an_owner_whose_machine_is_off` and `test_a_scale_in_that_is_stopped_exits_with_1_and_loses_nothing` in tests/cli/test_pipeline_hand_overs.py
- Cost: a scale-in waits for every new owner

## How it showed, and its cause

**Takes** An ordinary fault: another aggregator's machine is off (here for 12 s) when the autoscaler sends `SIGUSR1`.

**Promise** O8: "scaling (`SIGUSR1`) lose[s] nothing". O9: a dead machine loses only its queue, and "`/stats` counts each".

**Seen** With no load, 40,000 confirmed samples became [35600, 38560], with `Missing` empty and every batch `delivered`: 4 of 4. With the scale-in after the outage they stay whole: 2 of 2.

**Cause** (read) `handOver` (examples/pipeline/retiring.go) uses the ingests' `sharder`, which may drop a batch (`fates["refused"]`, never read here). It only logs a failed `Flush`, and then calls `RetireAtClose`, so the keepers drop their copies too.

**The finder's idea for a fix** Retire only once every part is `delivered`. Keep the table until then, and send failed parts again, numbered so that a repeat of an `unknown` one is harmless. A new owner that crashes with parts in hand loses them in the same way.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). Without the fix, this test fails while it waits for the leaver to say that a try failed, so it was the finder's script that showed the loss itself. That now holds.
