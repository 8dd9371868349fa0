# Waits for outcomes that were given up take a worker past `worker_memory`

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise Y1 (promise 5): "A worker's library stays under `worker_memory` ... however long the queues". That is 32 MiB here, the default.

Steps: w1 is open and reads nothing. In Go, w0 sends it 1.5 million empty messages, one at a time. After each it calls `WaitForOutcome` with a
context that ends, as the example's gateway does. No goroutine waits any more, and the program keeps nothing. The C library's heap must stay under
the bound. It grows by 80 bytes for each wait that was given up. `AsyncWorker.wait_for_outcome` has the same cause (read, not run).

CONTROL=1 only sends.

## Cause

Cause (read): src/client/fates.hpp, `OutcomeWatches::open_`, keeps every id given to `watch_outcome` until its message has an outcome, with no
limit. No call takes one back, so go/outcomes.go and python/hearsay/_async_worker.py cannot when a wait ends.
