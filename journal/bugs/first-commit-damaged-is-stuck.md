# A first, unsaved commit that is damaged on its only disk leaves the log `log_damaged`

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A first, unsaved commit damaged on its only disk leaves the log `log_damaged`.

Sources: [logs](../logs.md), "Known limits".
