# Python: asyncio tasks that call `try_receive` on a `Worker` confirm each other's messages

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P12, P13, M3
- Test: `test_tasks_that_share_a_plain_worker_have_a_hand_each` in tests/python/test_answering.py
- Cost: none

## How it showed

Two tasks polled one `Worker` with `try_receive`, and one confirmed the message that the other was handling.

## Cause

Only `AsyncWorker` looked for the task.

## Fix

By [the rule of proof](../rules/python-proof-of-return.md). Both name the handler in the same way. The test failed
before and passes now. The script and its control hold.
