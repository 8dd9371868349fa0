# Only the disk bounds a log whose rewrites keep being cut short

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: tests/bugs/unfinished-rewrites-fill-disk.sh, expected to fail
- Cost: none

## How it shows

Only the disk bounds a log whose rewrites keep being cut short.

Sources: [crashes-in-rewrites-stop-commits](fixed/crashes-in-rewrites-stop-commits.md).

## Staged

A model has since staged this on the real programs of 0b717b7d. Ten such rewrites left a log of 20 MiB under a quota of 4.
