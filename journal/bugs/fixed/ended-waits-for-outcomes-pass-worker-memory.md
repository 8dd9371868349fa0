# Waits for outcomes that were given up take a worker past `worker_memory`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `Waiting.AWatchThatIsTakenBackNamesNothing`, `test_a_wait_for_an_outcome_takes_its_watch_back`
- Cost: A program that calls `watch_outcome` itself must take back what it gives up

## How it showed

Promise Y1 (promise 5): "A worker's library stays under `worker_memory` ... however long the queues". That is 32 MiB here, the default.

Steps: w1 is open and reads nothing. In Go, w0 sends it 1.5 million empty messages, one at a time. After each it calls `WaitForOutcome` with a context that ends, as the example's gateway does. No goroutine waits any more, and the program keeps nothing. The C library's heap must stay under the bound. It grows by 80 bytes for each wait that was given up. `AsyncWorker.wait_for_outcome` has the same cause (read, not run).

## Cause

`watch_outcome` kept each id until its message had an outcome, and no call took one back.

## Fix

`unwatch_outcome` does, and Go and asyncio call it as the last who awaits that message leaves. It is not virtual, so the ABI stands.

Keeping runs of numbers would have passed the script with no new call, but not a program that gives up every other wait.

Python's test was seen to fail on 0b717b7d, where the other does not compile. Go's call has no test of its own: a program that gave up 1.5 million waits grew by 0 MiB.
