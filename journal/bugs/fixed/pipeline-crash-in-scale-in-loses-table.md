# Pipeline: a crash during a hand-over loses the rest of the table, though both keepers have it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O9
- Test: `test_a_scale_in_waits_for_an_owner_whose_machine_is_off` in tests/cli/test_pipeline_hand_overs.py
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: a kill during a scale-in, as at the end of a grace period, or of a spot machine's notice.

**Promise** O9: "A pipeline crash loses at most the last 0.8 s read... `/stats` counts each... A successor takes no copy older than the last confirmed round".

**Seen** With no load, 200,000 confirmed samples became about [138600, 138400] once the coordinator's order was obeyed, with `Missing` empty: 4 of 4. A kill with no scale-in loses none: 2 of 2.

**Cause** (read) `handOver` (examples/pipeline/retiring.go) saves an empty stamp before it sends anything. `tryToRecover` takes that for "start empty".

**The finder's idea for a fix** Save "handing over from round R" instead. Let the successor pull the table and repeat the hand-over, and let owners ignore parts that they have. See also pipeline-crash-in-scale-in-doubles-totals.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). The successor recovers the whole table, as after any crash. Without the fix, this test fails while it waits for the leaver to say that a try failed, so it was the finder's script that showed the loss itself. That now holds.
