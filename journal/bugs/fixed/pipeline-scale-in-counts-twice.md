# Pipeline: during every scale-in, queries count the leaver's series twice

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: O8, O10
- Test: `test_a_hand_over_that_is_cut_short_counts_nothing_twice` in tests/cli/test_pipeline_hand_overs.py
- Cost: none

## How it showed, and its cause

**Takes** Plain use.

**Promise** O8, O10: the pipeline sums samples and answers queries through scaling. row.go: "Over all aggregators, each element counts every sample once".

**Seen** 30,000 were sent, and for 0.13 s eleven queries gave up to [39930, 40290]: 4 of 4. During a deploy all are right: 2 of 2. By the code it lasts as long as the slowest new owner's backlog, and for good if the `Close` that retires fails.

**Cause** (read) `gather` (query.go) asks every member of the group, draining ones too. The leaver answers from its whole table until it closes, while the new owners already count the rows that `handOver` has sent.

**The finder's idea for a fix** Have the leaver answer "handing over" from then on, and name it in the answer as `Missing` does. Or have owners keep handed-over rows apart until the leaver is gone.

## Fix

[A hand-over commits in one step](../../rules/a-hand-over-commits-in-one-step.md). Gifts do not count while their giver answers for them.
