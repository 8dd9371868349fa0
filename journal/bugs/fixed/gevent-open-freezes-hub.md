# gevent: opening a worker whose agent has just stalled stops every greenlet for a second

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P11
- Test: `test_an_open_that_waits_for_its_agent_lets_other_greenlets_run` in tests/python/test_closing.py
- Cost: under gevent's patches, an open uses a thread of the hub's pool

## How it showed

Every greenlet stood still for 1.0 s.

## Cause

A native open gives a running agent a second to answer, whatever its timeout, and ran on the hub's thread.

## Fix

It runs in gevent's pool of threads, except while the interpreter exits.
