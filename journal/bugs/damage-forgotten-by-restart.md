# Damage to a log's pages that was found is forgotten at a restart, until the next scrub

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/damage-forgotten-by-restart.sh, expected to fail
- Cost: none

## How it shows

Found page damage is forgotten at a restart, for up to hours of scrub.

Sources: [logs](../logs.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. A page that a read had found damaged was not repaired within 20 s of the restart. With no restart it was.

The script held in one of four runs, on 081326fb. That was not traced.
