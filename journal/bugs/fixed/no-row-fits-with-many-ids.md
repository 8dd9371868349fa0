# From about 15,000 worker ids at the default bounds, `knows(p, q)` and `known_by` never give anything

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: B6, K12, K13
- Test: `RowsOfManyIds.OneThatIsAskedAboutComesInTheLeastArena` in tests/sim/rows_test.cpp
- Cost: up to 12 KiB more in the least memory, above 27,000 ids

## How it showed

With 16,000 ids, nearly all retired, none of 200 answers about one row had anything.

## Cause

The least arena had one slot, or none above 27,000 ids. One slot is kept spare, and a row that was asked about could take it only after an eviction, which fails in an empty arena.

## Fix

Such a row takes the spare slot, and the least arena has room for one. Rows that are asked about then take turns. The test failed before the fix, and the script holds now.
