# `write-off --lose-state` leaves a key in the file that the last release refuses

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/lose-state-bars-going-back.sh, expected to fail
- Cost: delete `loses_state` from the file before you go back

## How it shows

In a fleet that is not yet finalized, an operator writes a machine off with `--lose-state`. An agent of the last release then exits with 3 on that file.

## Cause

The key stays in the file until the next edit. The command should take it out once the write-off is in force.

A tested fix waits as [a patch](../trials/lose-state-only-at-level-9.patch). Its page has to be joined with this one.
