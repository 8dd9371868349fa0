# Only the disk bounds a log whose rewrites keep being cut short

- Rank: 3
- State: open
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: none
- Cost: none

## How it shows

Only the disk bounds a log whose rewrites keep being cut short.

Sources: [crashes-in-rewrites-stop-commits](fixed/crashes-in-rewrites-stop-commits.md).
