# A log that unfinished rewrites took past twice `log_quota` is restored only once that is raised

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/long-log-cannot-be-restored.sh, expected to fail
- Cost: raise `log_quota` for the restore

## How it shows

Three incarnations each began a rewrite, committed most of a quota, and ended before `end_rewrite`. The log was sound, and `snapshot --out` exited with 0.
After the loss of every disk, `restore` failed with "the log would pass its 2097152 bytes of log_quota: rewrite it, or raise that", and the worker had no state. The backup is unharmed.

## Cause

Each rewrite has a quota of its own, so crashes can make a log of any length. `append_saved_log` allows for one rewrite.
Beginning more would not do, since `LogWriter::try_append` ends a run at three quotas. A cure must let a restore pass the quota, and today a test requires that it does not.
