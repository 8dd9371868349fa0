# With small pools of contacts, healthy channels wait about 20 s

- Rank: 2
- State: fixed
- Found by: an independent reader (a model), who gathered it from the journal and did not run it
- Test: `PoolsAtRandom.PassNobodyOver` in tests/sim/passed_over_test.cpp
- Cost: none

## How it shows

With small contact pools healthy channels waited 19 to 24 s; confirmed messages end `unknown`.

Sources: [checking-the-growth](../../checking-the-growth.md); [independent-check-0.5.0](../../independent-check-0.5.0.md).

## Fix

Contacts now have [a floor, a line and a recall](../../floor-line-recall.md). Among 48 workers that all write to each other with pools of 24, the slowest message took 14 s before, and takes 0.7 s.

A full pool still folds a contact whose failures have gone unread for 2 s, and those then end as `unknown`.
