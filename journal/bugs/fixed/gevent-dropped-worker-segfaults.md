# gevent: dropping a worker whose failures were read after `close` crashes the process

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the clients, and the model that fixed the clients
- Promises: P11
- Test: `test_a_greenlet_that_has_dismissed_its_failures_may_drop_the_closed_worker` in tests/python/test_closing.py
- Cost: dropping such a worker starts a thread

## How it showed

SIGSEGV in the unwinder. It was never released.

## Cause

The fix of [exit-erases-word-of-failures](exit-erases-word-of-failures.md) made the destructor walk the stack, and a greenlet's is not whole.

## Fix

A new thread destroys a worker that Python has judged to end in order. One that was left until exit also printed `greenlet is being finalized`, on 3.12 and later: the caller is then taken to be the main thread.
