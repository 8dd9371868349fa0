# The dashboard calls healthy workers stalled when `silence_threshold` is over 1 s, and a list's filter changes the whole page

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), dashboard
- Promises: H2, H3
- Test: `test_a_pause_within_the_fleets_threshold_is_only_in_a_list_that_asks_for_it` and `test_the_threshold_of_unheard_state_changes_only_its_list` in tests/http/statements_test.py
- Cost: one more call of `silent` for each `/api/fleet`

## How it showed

With `silence_threshold = "30 s"`, a worker that was stopped for 3 s was stalled in the title, its tile and its panel, while `health` and `why` called it alive. Setting the list of unheard state to 10 min took the header's count to 0.

## Cause

web/model.js merged each list's answer into the sets from which the whole page is drawn.

## Fix

The model keeps the lists' answers apart, in `listed`, and nothing else reads them. The page goes by `flagged`, and by the new `flagged_unheard`, whose 5 s do not depend on the request. The list of silent workers now starts at the fleet's own threshold: at its old default of 1 s it would still have shown that worker as stalled.

Both tests failed on the old page. The bug has no script.
