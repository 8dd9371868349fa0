# `fleet add worker` can lose its id to a join, and exit with 0

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

`fleet add worker` lost its id to a join in 4 of 33 tries, and exited with 0.

Sources: [leads](../leads.md).
