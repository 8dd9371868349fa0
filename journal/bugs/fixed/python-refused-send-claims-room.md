# Python: a refused send that does not wait keeps room from smaller ones for 50 ms

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: M33
- Test: `test_a_large_send_that_does_not_wait_keeps_no_room_from_small_ones` in tests/python/test_refusals.py
- Cost: none

## How it showed

After a refused `try_send(expires=)` or `send(timeout=0)` of 100 KB, small sends raised `NoRoom` on a channel that had drained.

## Cause

The fix of [larger-send-starved-by-thread](larger-send-starved-by-thread.md) lets a binding's claim outlast each slice of its wait. A timeout of 0 passed for a slice.

## Fix

In the C API a timeout of 0 is a `try_send`. Python gives each attempt of a waiting send a timeout above 0, as `send_to_all` already did.
