# Every `hearsay snapshot` is unsure once a column has been reused

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_a_snapshot_is_sure_after_a_column_is_reused`
- Cost: none

## How it showed

It listed a worker "#1" as out of reach, and exited with 4.

## Cause

It looked a column up among public ids, in search of workers that the agent lacks.

## Fix

A column counts only if its life is of a later owner than the agent has.
