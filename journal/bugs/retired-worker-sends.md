# A retired worker on a written-off machine opens and sends

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A retired worker on a written-off machine opens and sends.

Sources: [leads](../leads.md).
