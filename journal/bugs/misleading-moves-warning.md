# After a fail-over, the old machine logs a misleading warning about another fleet file

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

The old machine's log says a worker "has moves in another machine's fleet file".

Sources: [fail-over](../fail-over.md).
