# Between two foundings at level 7, an old file can retire a joined namesake and delete its state

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/level-7-namesakes.sh, expected to fail
- Cost: none

## How it shows

Only if both foundings were at level 7: in one of 1,024, an old file still retires a joined namesake and deletes its state.

Sources: [one-founding-in-1024-has-namesakes](fixed/one-founding-in-1024-has-namesakes.md), "Cost".

## Staged

A model has since staged this on the real programs of 0b717b7d. With the stored fleet of level 7 standing for both foundings, the old file retires the worker, even after `fleet finalize`.
