# A mailbox that was cut short stays so until its agent restarts, with no log line

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/cut-mailbox-stays-cut.sh, expected to fail
- Cost: none

## How it shows

A mailbox or `state` file that was cut short stays so until its agent restarts, with no log line.

Sources: [leads](../leads.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. The worker's opens fail with "has not prepared", and the agent logs nothing.
