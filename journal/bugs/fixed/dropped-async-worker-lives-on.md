# Python: an AsyncWorker that nothing refers to stays alive, and keeps its name, until the cycle collector happens to run

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: P7
- Test: `test_a_dropped_async_worker_ends` in tests/python/test_settling.py
- Cost: none

## How it showed

An `AsyncWorker` that nothing referred to showed life and kept its name for 15 s and more.

## Cause

It gave its `Readable` a lambda that held it, which made a cycle. A `Watch` did the same.

## Fix

The function is passed with each wait, and not kept. The heartbeat also lets go of tasks that have ended with something
in hand. The test failed before and passes now. The script and its control hold.
