# Go: a waiting `Receive` never learns of `StopForSuccessor` while another goroutine sends

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: O2, Q6
- Test: `TestWaitsEndWhileAnotherGoroutineKeepsCalling` in go/crowds_test.go
- Cost: a timer for each round of the poller

## How it showed

While another goroutine kept sending, a `Receive` was still waiting 15 s after `StopForSuccessor`.

## Cause

The descriptor does not show a drain's end. The wait relied on the descriptor's alarm, which other calls kept putting off.

## Fix

A stop, a `Close` and a flush that ends wake the poller, and none of its rounds lasts over 100 ms.
