# `restore` restores nothing, and exits with 2, if a worker of the backup retires while it starts

- Rank: 3
- State: open
- Found by: an independent tester (a model), of the operator's tools
- Promises: a backup restores after any churn
- Test: tests/bugs/retirement-aborts-restore.sh
- Cost: none

## How it showed

It showed in 3 of 3 runs. A second run works.

## Cause

By reading: the first fetch names every worker, and fails as a whole for one that has retired.

## Fix

None yet. Judge that line alone.
