# Go: of overlapping `Flush` calls, one waits for ever though all its messages are delivered

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: O2, M20
- Test: `TestWaitsEndWhileAnotherGoroutineKeepsCalling` in go/crowds_test.go
- Cost: a timer for each round of the poller

## How it showed

Of overlapping flushes on a busy worker, one still waited 10 s after all was delivered.

## Cause

The first flush to finish cleared the sign for the others. The wait relied on the descriptor's alarm, which other calls kept putting off.

## Fix

A stop, a `Close` and a flush that ends wake the poller, and none of its rounds lasts over 100 ms.
