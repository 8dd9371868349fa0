# After the record has lost a move, agents stop until an operator makes `keep-copies`

- Rank: 2
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/agents-exit-8-until-keep-copies.sh, expected to fail. Passing tests demand the stop
- Cost: none

## How it shows

Agents stop and will not start until an operator makes `keep-copies`, if every record lost a move, or below level 8 if a disk lost two files.

Sources: [unnamed-or-lost-stay-copies-bury-saves](fixed/unnamed-or-lost-stay-copies-bury-saves.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. With every machine's `record` put back from before a move, three agents of five exit with 8.
