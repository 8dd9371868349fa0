# A retired worker on a written-off machine opens and sends

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/retired-worker-sends.sh, expected to fail
- Cost: none

## How it shows

A retired worker on a written-off machine opens and sends.

Sources: [leads](../leads.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. The machine boots with its old file, and the worker's first message arrives before it is evicted.

It is a race. The script showed it in five runs of five, and then held in two of two on 6d33a37f.
