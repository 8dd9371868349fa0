# A mailbox that was cut short stays so until its agent restarts, with no log line

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A mailbox or `state` file that was cut short stays so until its agent restarts, with no log line.

Sources: [leads](../leads.md).
