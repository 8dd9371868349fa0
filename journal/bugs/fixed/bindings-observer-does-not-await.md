# A Python or Go observer's first `freshest` is empty in a large fleet, where C++ waits for it

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: A9, C1
- Test: `test_an_observer_opens_once_its_holders_are_no_longer_awaited` in tests/python/test_held_up_calls.py. Go's has none
- Cost: opening an observer can take 2 s longer, as in C++

## How it showed

Among 300 ids, a Python observer's first `freshest` was `awaited`.

## Cause

The bindings open with a timeout of 0, which also bounds the wait for holders.

## Fix

Each makes that wait itself.
