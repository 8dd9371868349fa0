# A watch can be told `missed` twice for one boot

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none, but seed 952013147 at 0b717b7d
- Cost: none

## How it shows

A watch is told `missed` twice for one boot.

Sources: [seeds-that-fail](../seeds-that-fail.md).
