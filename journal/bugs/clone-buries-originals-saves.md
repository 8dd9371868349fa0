# A clone's higher numbers bury what its cut-off original saved

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A clone's higher numbers bury what its cut-off original saved.

Sources: [saved-state-limits](../saved-state-limits.md); [faults](../../docs/reference/faults.md).
