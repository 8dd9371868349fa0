# An offline move on a file that is two moves behind is dropped with no log line

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

An offline move on a file two moves behind is dropped with no log line.

Sources: [leads](../leads.md).
