# asyncio: a task that is cancelled in the middle of a message has it confirmed, if it catches `CancelledError`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), review-core
- Promises: P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A task was cancelled in mid-job, caught `CancelledError` and returned. Its message was `delivered`.

## Cause

`Task.cancelled()` is false for a task that has caught the error.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). `Task.cancelling()` must not have risen since the receive. The test failed before
and passes now. The script and its control hold.
