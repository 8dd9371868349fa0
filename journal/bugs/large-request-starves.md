# In Go and Python, a large request waits for ever behind smaller ones

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: M4, C1
- Test: `TestALargeRequestKeepsItsPlaceBeforeSmallSends` in go/crowds_test.go, and `test_a_large_request_keeps_its_place_before_small_sends` in tests/python/test_held_up_calls.py
- Cost: a call in the C API

## How it showed

From Go and Python, a request of 60 KB timed out unsent while 12,000 small ones passed it.

## Cause

Both repeated `try_request`, which claims no room.

## Fix

They use `send_request`, by [the rule](../rules/waits-take-nothing.md).
