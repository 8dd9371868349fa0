# `health` gives a reliable all-clear while a worker has crashed, if the command's fleet file is older than its agent's

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T21
- Test: `test_health_covers_the_workers_of_its_agents_file_and_no_others` in tests/cli/test_operations.py
- Cost: none

## How it showed

With an older copy of the fleet file, `hearsay health` exited with 0 while a worker that had been added since had crashed.

## Cause

That of [worker-never-learns-added-worker](worker-never-learns-added-worker.md): `health` goes through `members`.

## Fix

The same. The test failed before the fix and passes now, and the script and its control hold.
