# `restore` does not wait for an agent of this host that is listed by name: it says `elsewhere` and exits with 0

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the operator's tools
- Promises: U12, U14
- Test: `test_a_machine_that_is_listed_by_name_is_not_called_elsewhere_either` in tests/cli/test_restore.py
- Cost: none

## How it showed

A machine of this host was listed by name, had a new disk, and started 2 s after `restore`. Its worker was called `elsewhere`, with exit 0.

## Cause

Only numeric addresses and folders showed that a machine was this host's.

## Fix

So now do `-m`, a `listen` address of this host, and a name like this host's. Names are still not looked up, so a further name of this host, with a wildcard `listen` and no folder yet, goes unnoticed. The test failed before the fix and passes now, and the script and its control hold.
