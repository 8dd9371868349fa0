# An offline move on a file that is two moves behind is dropped with no log line

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/offline-move-dropped.sh, expected to fail
- Cost: none

## How it shows

An offline move on a file two moves behind is dropped with no log line.

Sources: [leads](../leads.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. The command exits with 0, the worker stays, and the agent logs nothing.
