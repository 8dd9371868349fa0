# A clone's higher numbers bury what its cut-off original saved

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/clone-buries-originals-saves.sh, expected to fail
- Cost: none

## How it shows

A clone's higher numbers bury what its cut-off original saved.

Sources: [saved-state-limits](../saved-state-limits.md); [faults](../../docs/reference/faults.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. The original is cut off with its whole replica set, and saves after its clone has published. Once the cut heals, a sure fetch gives the clone's version, which its worker had never waited for.
