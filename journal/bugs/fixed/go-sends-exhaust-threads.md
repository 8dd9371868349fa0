# Go: many goroutines that send on one worker each take a thread, until the runtime ends the program

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: O2, O5
- Test: `TestACrowdOfCallersTakesFewThreads` in go/crowds_test.go
- Cost: a mutex in each Go call

## How it showed

With 20,000 goroutines in `Send`, the runtime ended the program at 10,000 threads.

## Cause

They waited for the library's lock in C, and each that slept there was given a thread.

## Fix

They take turns in Go. The calls that wait take none, and rejections, which can wait, have a line of their own.
