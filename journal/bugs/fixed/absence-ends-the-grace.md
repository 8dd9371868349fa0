# A worker is removed for its absence while its queue still waits for it

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_worker_is_not_removed_while_its_queue_waits`
- Cost: none

## How it showed

With a queue grace longer than `remove_after`, the backlog failed before the grace was over.

## Cause

Any worker that was not running counted as absent.

## Fix

Nor does one count whose queue awaits a successor on a machine that is heard.
