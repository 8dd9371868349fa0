# A running worker cannot write again a log that is beyond repair

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A running worker whose log is beyond repair cannot write it again.

Sources: [logs](../logs.md).
