# Pipeline: in a scale-in from two aggregators, the leaver drops the only copy of the other's table, and one crash loses it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was backups and the examples
- Promises: see below
- Test: `test_a_leaver_keeps_a_table_that_has_no_other_keeper` in tests/cli/test_pipeline_hand_overs.py
- Cost: of two aggregators, one confirms nothing while the other is between machines

## How it showed, and its cause

**Part** Examples.

**Takes** An ordinary fault: the aggregator that stays is killed over a second into a scale-in from two to one. A paused ingest holds the scale-in open in the script.

**Promise** examples/pipeline/README.md: "totals stay exact through a scale-in, and through a crash at any step of it".

**Seen** The successor asks for ever: "there is no table of worker 2 here". The leaver, which was its keeper and still runs, does not leave. 4,000 were confirmed, and the query gives [1928, 2072], with `Missing`: 2 of 2. The control, with no scale-in, is exact. On 0127566e the script gives 99, since its leaver waits for no ingest; its `isNeeded` is the same.

**Cause** (read) `keepersOf` goes by `Owners`, which leaves out a draining member. So `isNeeded` (keeper.go) finds no keeper lacking, and drops the copy after a second. A move (`SIGUSR2`) takes the same path.

**The finder's idea for a fix** Count a draining aggregator as a keeper while there is no other, or say in the README that a crash is survived only while two others remain.

## Fix

A draining aggregator is a keeper while there is no other.
