# The dashboard's History gives wrong times for crashes

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), dashboard
- Promises: H2
- Test: `test_each_kind_of_incident_has_its_own_times` and `test_history_names_a_retired_worker_and_a_panel_says_when_it_is_cut` in tests/http/statements_test.py
- Cost: a crash loop takes two rows of the History, not one

## How it showed

Three crashes within 3 s, between two closes 70 s apart, were one row with the times of the closes. A retired worker read "worker 137", and a panel stopped at 10 incidents without saying so.

## Cause

`historyRows` guessed that a worker's kinds of incident that overlap in time took turns, and gave them one span.

## Fix

That function is deleted: each incident is a row with its own times, as in `hearsay history`. The API names an incident's worker from the fleet file, and says when a worker's history is cut.

`test_history_folds_repeats_and_says_when_it_is_cut` demanded the merged row. It now demands a span for each kind. Both new tests failed on the old page. The bug has no script.
