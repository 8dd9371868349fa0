# A joiner that returns with a record cut short of a move can bury the saves of a fleet that was founded again

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none. It did not show when it was staged
- Cost: none

## How it shows

A joiner returns with a record cut short of a move, to a fleet founded again and recovered; its old copy counts as the latest.

Sources: [a-lost-stay-outranks-no-later-save](../../journal/rules/a-lost-stay-outranks-no-later-save.md).

## Staged

A model staged this on the real programs of 0b717b7d, and it did not show. With no recovery, or one that had not met the old founding, the joiner stayed a rival. After one that had, it was admitted, and every sure fetch gave the later save, also once the worker had moved to the joiner.
