# Python: the message of a thread that `threading` did not start is not confirmed when that thread has returned

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P13
- Test: went with [the inference](../../python-settling.md)
- Cost: none

## How it showed

A job on `_thread.start_new_thread` returned, and an orderly `close` left its message `unknown`.

## Cause

The `is_alive` of such a thread is true for ever.

## Fix

It has ended once it has no frames and the kernel no longer lists it. Its frames alone would also end a foreign pool's job, which [may have handed its message on](python-returned-pool-job-unconfirmed.md).
