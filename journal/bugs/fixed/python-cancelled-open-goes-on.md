# asyncio: a cancelled open goes on and takes the name, and the worker that is then awaited is reliably called `stalled`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P15, K2
- Test: `test_an_open_that_was_cancelled_can_be_awaited_again` in tests/python/test_asyncio.py
- Cost: none

## How it showed

An open was cancelled before the agent was up. It took the name later, and the worker that was then awaited had no
heartbeat.

## Cause

The thread that opened also stored the handle.

## Fix

Only the task that still waits takes the handle, and a cancellation ends the attempts. Opens of one object take turns.
The test failed before and passes now. The script and its control hold.
