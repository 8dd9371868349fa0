# A worker that was moved after its crash was listed as crashed on its new machine

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: H2
- Test: `test_a_crash_is_not_put_on_the_machine_that_its_worker_has_moved_to` in tests/cli/test_outages.py
- Cost: none

## How it showed

On the page, and in `why`, `health` and `silent`. A worker's history on the page also did not say which rows were its machine's.

## Cause

The cause was of the last incarnation, and the machine was the present one.

## Fix

Such an entry says that the worker has moved there since, and JSON has `moved_since`. A machine's rows have its name.
