# Workers that never started hid the real trouble on the page

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: H2, H7
- Test: `test_workers_that_never_started_hide_no_crash` in tests/http/trouble_test.py
- Cost: none

## How it showed

Among 4,000, they swamped the count of silent workers, the order of the tiles and the heat map's edges, whose marks could not be picked.

## Cause

All silence weighed the same.

## Fix

One order of urgency serves the list, the tiles and the marks, and a click picks the most urgent mark nearby. Workers that never started have their own count. One that a reboot took is not among them. `health` lists them last too.
