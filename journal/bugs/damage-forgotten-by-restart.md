# Damage to a log's pages that was found is forgotten at a restart, until the next scrub

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

Found page damage is forgotten at a restart, for up to hours of scrub.

Sources: [logs](../logs.md).
