# Python: a loop that polls with `wait_for`, or retries round `with Worker(...)`, leaves its last message `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

`try: m = await asyncio.wait_for(worker.receive(), 5)` with `except TimeoutError: continue`, stopped by a flag, with no exception at all. `worker.receive(5)` ends `delivered`.

## Cause

It is a cost of [python-catch-without-trace](python-catch-without-trace.md), on the safe side. The `await` of another function counts as work that could raise, and a way out through the worker's own `with` and into the next worker's counts as a catch.

## Fix

Each has a proof of its own:

- When the receive's coroutine begins, it notes the frame of a `wait_for` that awaits it for its caller. If that frame has returned, the work began after the await. The bytecode alone would not do, since a signal can end `wait_for` after the message was taken.
- To leave the worker's `with` block in any way ends the worker. So if it was entered before the receive, no way to the close leads through its start.

`async with asyncio.timeout(...)` around the receive still leaves the doubt: its exit runs with the message in hand, and no frame of that is kept.
