# `state_retention` and `remove_after` never end while agents restart more often than that

- Rank: 3
- State: open
- Found by: an independent tester (a model), leads from reading
- Promises: R15
- Test: none
- Cost: none

## How it showed

With both at 10 s and a rolling restart every 8 s, the worker and its state remained after 60 s.

## Cause

The janitor counts only in its agent's memory.

## Fix

None was tried. The absence that it has watched could be kept in the run folder.
