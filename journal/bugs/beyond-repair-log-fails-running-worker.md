# A running worker cannot write again a log that is beyond repair

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/beyond-repair-log-fails-running-worker.sh, expected to fail
- Cost: none

## How it shows

A running worker whose log is beyond repair cannot write it again.

Sources: [logs](../logs.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. With the log's files gone on all three machines, a whole rewrite fails with `io`.
