# Python: a `wait_for_reply` that a signal ends takes the reply and drops it

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: U7, C1
- Test: `test_an_interrupted_wait_has_taken_no_reply` in tests/python/test_held_up_calls.py
- Cost: a call in the C API

## How it showed

After a KeyboardInterrupt in `wait_for_reply`, the next wait said that no such request was open.

## Cause

One native call waited and took, and CPython drops a call's result if a handler then raises.

## Fix

It is two calls, by [the rule](../../rules/waits-take-nothing.md).
