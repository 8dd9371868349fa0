# Both sides of a cut are `reliable` in a fleet of two, below level 8, or while running machines are retired

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/both-sides-reliable.sh, expected to fail
- Cost: none

## How it shows

Both halves of a fleet of two, a fleet below level 8, or one that retires running machines, are `reliable`.

Sources: fixed/even-cut-…, fixed/lesser-side-….

## Staged

A model has since staged this on the real programs of 0b717b7d. Both halves of a fleet of two are reliable 6 s into a cut. The other two cases were not staged.
