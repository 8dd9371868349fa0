# Python: asyncio tasks that call `try_receive` on a `Worker` confirm each other's messages

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P12, P13, M3
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

Two tasks polled one `Worker` with `try_receive`, and one confirmed the message that the other was handling.

## Cause

Only `AsyncWorker` looked for the task.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). Both name the handler in the same way. The test failed
before and passes now. The script and its control hold.
