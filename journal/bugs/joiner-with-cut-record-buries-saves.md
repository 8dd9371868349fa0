# A joiner that returns with a record cut short of a move can bury the saves of a fleet that was founded again

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

A joiner returns with a record cut short of a move, to a fleet founded again and recovered; its old copy counts as the latest.

Sources: [a-lost-stay-outranks-no-later-save](../../journal/rules/a-lost-stay-outranks-no-later-save.md).
