# Past two lost disks, a branch of the record gives way in silence, and a lost move can bury saves

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A branch of the record gives way to a rival in silence, and a lost move can then bury saves.

Sources: [src/protocol/record/README.md](../../src/protocol/record/README.md), "Past the limits"; one line of stay-made-twice.
