# asyncio: a drain confirms the message of a task that was cancelled, if the cancellation was withdrawn

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: B4, P13
- Test: went with [the inference](../../python-settling.md)
- Cost: before a drain, work under `asyncio.timeout` or a `TaskGroup` whose error is caught leaves its message `unknown`

## How it showed

The task called `uncancel`, or `asyncio.timeout`, `wait_for` or a `TaskGroup` did that for it. Then it drained its queue, and the sender was told `delivered`.

## Cause

The count of cancellations had fallen again.

## Fix

As for [python-drain-misses-ctrl-c](python-drain-misses-ctrl-c.md), with those three among the places that take an interruption. All four rows failed before.

Without a drain, a withdrawn cancellation counts as an error that the program has caught, and the manual says so. A time limit on each message would otherwise stop its channel's outcomes.
