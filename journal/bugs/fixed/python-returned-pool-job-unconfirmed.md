# Python: the message of a pool job that has returned is not confirmed by any other receive or by `close`, while the pool keeps its thread

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: none (a sentence of the manual, now corrected)
- Test: `test_a_pools_job_confirms_while_the_pool_keeps_its_thread` in tests/python/test_settling.py
- Cost: none

## How it showed

A pool's job handled a message and returned. While the pool kept its thread, no other receive and no `close` confirmed
it, as in 0.3.0.

## Cause

The handler is the thread, which still runs.

## Fix

The package [no longer infers](../../python-settling.md) that work was done. The job settles its own message.

Three ways to infer it were weighed before. The frames do show that the job has returned, but `await asyncio.to_thread(helper)` returns with the
message unhandled in just the same way, and would then be falsely `delivered`. The manual had called a job a handler,
and then said that a pool's thread has not returned while it waits.

A second look tried to tell the two apart by the job's last instruction: a job that returns the constant `None` has not
returned the message. But it may have put it in a queue, so that is no proof either. It would turn programs that now get
`unknown` into ones that get a false `delivered`, to spare a call of `confirm`.

A third look tried the message's reference count: if only the worker still holds it, the job has not handed it on. But it may have handed on what it decoded from it. Nothing in the process tells a result from an unhandled job.
