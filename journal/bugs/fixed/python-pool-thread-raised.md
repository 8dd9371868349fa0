# Python: a consumer that raises in a ThreadPoolExecutor or `asyncio.to_thread` has its message confirmed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13, P12, M3
- Test: `test_delivered_means_done` in tests/cli/test_endings.py
- Cost: none beyond the rule's

## How it showed

A consumer raised in a `ThreadPoolExecutor` or under `asyncio.to_thread`, and its message was `delivered`.

## Cause

The pool catches the exception, so its thread ends well, or takes another job whose first receive confirmed the message.

## Fix

By [the rule of proof](../../rules/python-proof-of-return.md). The job's frames did not return, and the frame that caught
the exception is the standard library's, so the next job gets a new hand. The test failed before and passes now. The
script and its control hold.
