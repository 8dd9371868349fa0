# The table of `hearsay freshest` says that nothing is known of a worker that the agent's file lacks

- Rank: 3
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: K2
- Test: `tests/bugs/freshest-table-denies-holder.sh`
- Cost: none

## How it showed

Its line said `nothing`, with exit 0, while `hearsay freshest NAME` named a holder.

## Cause

[`freshest_all` has an unreliable entry](silent-all-clear-with-newer-file.md) for such a worker, but the command judges the table by the machine's coverage alone.

## Fix

Not tried.
