# In Go and Python, a large request waits for ever behind smaller ones

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: M4, C1
- Test: `TestALargeRequestKeepsItsPlaceBeforeSmallSends` in go/crowds_test.go. Python has only the tester's script, since a like test passed without the fix
- Cost: a call in the C API

## How it showed

From Go and Python, a request of 60 KB timed out unsent while 12,000 small ones passed it.

## Cause

Both repeated `try_request`, which claims no room.

## Fix

They use `send_request`, by [the rule](../../rules/waits-take-nothing.md).
