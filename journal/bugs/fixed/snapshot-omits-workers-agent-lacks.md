# `snapshot` exits with 0 and leaves out saved state of workers that its fleet file lists, while its agent has an older file

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T27
- Test: `test_a_snapshot_names_workers_as_its_agent_does` in tests/cli/test_restore.py
- Cost: none

## How it showed

During a roll-out, a snapshot on a machine that had yet to get the file exited with 0, without a worker that the command's own file listed.

## Cause

Only the agent's workers were asked for.

## Fix

See [snapshot-with-older-file-unrestorable](snapshot-with-older-file-unrestorable.md). If neither file has the worker, nothing on that host shows it. `restore` then warns that the fleet has gained workers. The test failed before the fix and passes now, and the script and its control hold.
