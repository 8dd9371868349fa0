# Incarnations can fall or repeat after some clones, or lost disks with a clock set back

- Rank: 1
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/numbers-fall-or-repeat.sh, expected to fail
- Cost: none

## How it shows

Lost disk, clock set back and a witness's lost disk; two copies with no common witness; a clone of memory; a moved worker's old machine that lacks the move.

Sources: [faults](../../docs/reference/faults.md), "Clones and lost disks".

## Staged

A model has since staged this on the real programs of 0b717b7d. A worker that has been taken over starts again on its old machine, which is still cut off, with a lower number. The other three cases were not staged.
