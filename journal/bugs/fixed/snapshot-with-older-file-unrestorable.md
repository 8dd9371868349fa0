# A snapshot that exits with 0 cannot be restored if the command's fleet file is older than its agent's

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: T27, U12
- Test: `test_a_snapshot_names_workers_as_its_agent_does` in tests/cli/test_restore.py
- Cost: `snapshot` exits with 4 if its fleet file has a worker that the agent's lacks

## How it showed

The backup job had a fleet file from before a worker was added. It saved that worker as "#3" and exited with 0, and `restore` refused the whole backup.

## Cause

The workers came from the agent, and their names from the command's file.

## Fix

Both come from the agent's listing. A worker that only the command's file has is marked as out of reach. `restore` reads the "#3" of older backups as an id. The test fails on 0.3.0 and passes now, and the script and its control hold.
