# `restore` restores nothing, and exits with 2, if a worker of the backup retires while it starts

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: a backup restores after any churn
- Test: `test_a_worker_that_retires_while_the_backup_is_read_fails_alone`
- Cost: none

## How it showed

It showed in 3 of 3 runs. A second run works.

## Cause

The first fetch names every worker, and fails as a whole for one that has retired.

## Fix

A snapshot that fails for an unknown worker is halved until that worker is alone. Its line is `failed`, with exit code 4, and the rest are restored. To leave it out and exit with 0 would be wrong if it was removed for its absence, and not on purpose.
