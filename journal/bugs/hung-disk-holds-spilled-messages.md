# A hung disk holds spilled messages without limit, and with no outcome

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A hung disk holds spilled messages with no outcome and no limit.

Sources: [leads](../leads.md), no. 21; [faults](../../docs/reference/faults.md).
