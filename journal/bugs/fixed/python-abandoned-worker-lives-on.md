# Python: an exception out of `send_to_all` leaves the worker open after its `with` block

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: P6
- Test: `test_an_exception_out_of_send_to_all_does_not_keep_the_worker_open` in tests/python/test_held_up_calls.py
- Cost: none

## How it showed

After an exception out of `send_to_all`, the worker's name stayed in use.

## Cause

The traceback kept the native handle, in a local variable of `Fanout.attempt`.

## Fix

That takes the worker, and reads its handle at each native call.
