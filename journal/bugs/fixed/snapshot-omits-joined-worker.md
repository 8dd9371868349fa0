# `snapshot` called a backup whole that lacked a worker

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W1, S8
- Test: `test_an_unconfirmed_list_of_workers_is_not_called_whole`
- Cost: no snapshot is whole without most witnesses

## How it showed

A worker joined and saved while the asking machine was off. A snapshot that began at its boot exited with 0, and had no line for it.

## Cause

The list of workers was read once, before anything showed that the record was the latest.

## Fix

[Names are confirmed](../../rules/names-are-confirmed.md). A backup whose list is unconfirmed says so under its checksums, and `restore` then doubts each worker that has no entry.
