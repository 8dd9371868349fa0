# `fleet add worker` can lose its id to a join, and exit with 0

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/add-worker-loses-id.sh, expected to fail
- Cost: none

## How it shows

`fleet add worker` lost its id to a join in 4 of 33 tries, and exited with 0.

Sources: [leads](../leads.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. The script has the join come during a short cut. The command then says that its change is not yet in force, and exits with 0. Thirty plain races lost none.
