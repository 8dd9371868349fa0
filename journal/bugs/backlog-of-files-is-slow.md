# A backlog of fleet files takes over 5 s to enter the record

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none, but seed 952005626 at 0b717b7d
- Cost: none

## How it shows

A backlog of fleet files takes over 5 s to enter the record.

Sources: [seeds-that-fail](../seeds-that-fail.md).
