# Python's `request(timeout=inf)` raises `InvalidArgument`

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

Python's `request(timeout=inf)` raises `InvalidArgument`.

Sources: [leads](../leads.md).
