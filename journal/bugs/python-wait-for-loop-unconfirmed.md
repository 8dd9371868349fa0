# Python: a loop that polls with `wait_for`, or retries round `with Worker(...)`, leaves its last message `unknown`

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to the clients
- Promises: P13
- Test: tests/bugs/python-wait-for-loop-unconfirmed.sh, expected to fail
- Cost: none

## How it showed

`try: m = await asyncio.wait_for(worker.receive(), 5)` with `except TimeoutError: continue`, stopped by a flag, with no exception at all. `worker.receive(5)` ends `delivered`.

## Cause

It is a cost of [python-catch-without-trace](python-catch-without-trace.md), on the safe side. The `await` of another function counts as work that could raise, and a way out through the worker's own `with` and into the next worker's counts as a catch.

## Fix

Not tried. The await of `wait_for` could be taken as part of the receive, and a way could end at the worker's own `with`.
