# Python: a flush that a signal ends swallows a failure, and `close` then says that all was delivered

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: P6, M20
- Test: `test_a_failure_that_an_interrupted_flush_found_is_raised_by_the_next` in tests/python/test_held_up_calls.py
- Cost: none

## How it showed

A job ended `unknown` just after Ctrl-C. `flush` raised only KeyboardInterrupt, and after one more send the `with` block ended with no error.

## Cause

The native flush had counted the failure as told. The handler's exception then took the place of Undelivered.

## Fix

The native module keeps the last failure, and each flush and `close` raises it until one has reached the program. Raising an error no longer runs Python code.
