# Pipeline: a counter's value is not summed, so `api.requests:5|c` adds 1

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8
- Test: `test_counters_are_summed_by_their_values_and_rates` in tests/cli/test_pipeline_hand_overs.py
- Cost: 16 bytes a sample

## How it showed, and its cause

**Takes** Plain use: any statsd client that adds more than 1 at a time, as those that batch do.

**Promise** O8: it runs as its README shows: "It takes statsd lines, sums them on a group of aggregators".

**Seen** Lines of 5 and 7 give `Count` [2, 2] and `Last` 7, and no field has 12: 4 of 4. Twelve lines of 1 give 12: 2 of 2.

**Cause** (read) `readLines` (statsd.go) makes every row `{1, 1}`, and drops the type and the sample rate. `row` has no sum.

**The finder's idea for a fix** Add the value of a `|c` line, or say in the README that it counts samples and keeps the last value. The README also never says what the two numbers of `Count` are.

## Fix

Rows and answers have a `Sum` of counters' values, each divided by its sample rate. The README says what the fields are.
