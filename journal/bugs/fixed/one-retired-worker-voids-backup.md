# One retired worker made a whole backup unrestorable

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: W3
- Test: `test_a_worker_that_has_retired_since_is_named_and_the_rest_is_restored`
- Cost: none

## How it showed

Once the column of a retired joiner was reused, `restore` refused the backup as that of another fleet.

## Cause

The record forgets such a name, and any unknown name was refused.

## Fix

A line says that its worker had joined, so it is [judged alone](late-restore-skips-joined-workers.md). For an older backup of this fleet, `--unchecked` leaves the name out.
