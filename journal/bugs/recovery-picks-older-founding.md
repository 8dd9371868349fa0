# After a new founding, the manual's steps can recover the older one, and lose saves

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none; seed 941002714 now passes
- Cost: none

## How it shows

With two foundings, the manual's "highest entry" can choose the older, and saves are lost. Nothing shows which is later. The simulator's operator was changed instead.

Sources: [seeds-that-fail](../seeds-that-fail.md); [operations](../../docs/reference/operations.md).
