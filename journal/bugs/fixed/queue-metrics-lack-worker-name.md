# A worker in a reused column has `worker=""` in all six queue series of `/metrics`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the operator's tools
- Promises: H13
- Test: `test_a_queue_in_a_reused_column_has_its_workers_name_in_the_metrics` in tests/python/test_right_answers.py
- Cost: none

## How it showed

Six series had `worker=""`.

## Cause

A public id was looked up in a table of columns.

## Fix

Its column is.
