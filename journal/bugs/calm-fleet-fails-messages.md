# At 8 million messages a second on 499 machines, with no fault, some runs refuse sends and fail messages

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/bench-counts-backlog-as-failed.sh, expected to fail, which CI does not run. It stages the likely cause of the failed messages alone
- Cost: none

## How it shows

With no fault, at the brief's own load on 499 machines, one run of four failed 35,661 messages and three refused sends. Churn failed 265,453; 7,984 workers 307,207.

Sources: [where-the-time-goes-at-the-release](../where-the-time-goes-at-the-release.md).
