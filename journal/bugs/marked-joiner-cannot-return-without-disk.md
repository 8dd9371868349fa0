# After a power loss, nothing is saved if a joined witness that was once edited returns without its disk

- Rank: 2
- State: open
- Found by: an independent tester (a model), of the operator's tools
- Promises: a joined machine starts again with the same command
- Test: tests/bugs/marked-joiner-cannot-return-without-disk.sh
- Cost: none

## How it showed

It took `fleet mark short-lived`, a power loss of all, and that one disk empty: 3 of 3 runs. The error asks for the options that it had, which it was given.

## Cause

By reading: the join differs from the edited entry, which cannot change until that witness is back.

## Fix

None yet. It should take the entry's marks where its command gives none.
