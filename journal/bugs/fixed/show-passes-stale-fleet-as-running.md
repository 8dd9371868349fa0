# `fleet show` passed an old fleet for the running one

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: L14, L2
- Test: `test_an_unconfirmed_list_of_workers_is_not_called_whole`
- Cost: it takes 10 s and exits with 4 without most witnesses

## How it showed

On a machine that was cut off, it left out a worker that had joined, and exited with 0.

## Cause

It looked only at whether there was a record.

## Fix

[Names are confirmed](../../rules/names-are-confirmed.md). Otherwise it still prints the file, with a warning.
