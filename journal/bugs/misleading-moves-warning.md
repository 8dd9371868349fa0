# After a fail-over, the old machine logs a misleading warning about another fleet file

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/misleading-moves-warning.sh, expected to fail
- Cost: none

## How it shows

The old machine's log says a worker "has moves in another machine's fleet file".

Sources: [fail-over](../fail-over.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. It came as the cut healed, after a take-over.
