# With an older copy of the fleet file, the dashboard parses it again for every incident of a new worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: H2
- Test: `test_the_dashboard_reads_an_older_fleet_file_again_only_when_it_changes` in tests/cli/test_operations.py
- Cost: none

## How it showed

With 4,000 workers and 400 such incidents, `/api/fleet` took 4 to 6.6 s, and the page gives up after 3. The fix of [dashboard-history-times](dashboard-history-times.md) caused this, and it was never released.

## Cause

`Names::learn` loaded the file for each id that it lacked.

## Fix

`Names::reload` reads the file only if it has changed. `hearsay up` had that check for itself, and now shares it. The test failed before the fix, and the script now holds.
