# A hung disk holds spilled messages without limit, and with no outcome

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/hung-disk-holds-spilled-messages.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

A hung disk holds spilled messages with no outcome and no limit.

Sources: [leads](../leads.md), no. 21; [faults](../../docs/reference/faults.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. After 30 s, 5 of 200 messages had arrived, and the last had no outcome.
