# gevent and asyncio: `send_to_all(..., timeout=None)` is still starved by small sends

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: M33, C7
- Test: `test_a_large_send_that_waits_in_slices_gets_through_a_stream` in tests/python/test_refusals.py
- Cost: none

## How it showed

A `send_to_all` of 1 MiB with no timeout still waited after 20,000 later sends. With a timeout of an hour it took half a second.

## Cause

The fix of [larger-send-starved-by-thread](larger-send-starved-by-thread.md) claims room only for a call that may wait,
and `None` was taken for false.

## Fix

`None` may wait. The test got a row for it, which failed before.
