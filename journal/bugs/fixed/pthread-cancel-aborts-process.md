# `pthread_cancel` of a thread that sends or receives aborts the process

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: C7
- Test: `runtime.Interruptions.NoCallOnAWorkerActsOnACancellation`
- Cost: a thread that does nothing but call the library needs a `pthread_testcancel` to be cancelled

## How it showed

"terminate called without an active exception", in 20 of 20 runs of an echo server that was cancelled at any moment.

## Cause

The request stayed pending through the futex wait, and acted in the `write` that rings the agent. That is in a destructor.

## Fix

Cancellation is off round each system call of a client that is a cancellation point. The first attempt missed `fallocate`, which the test found in the middle of a send.
Turning it off for each whole call was rejected: two atomic operations would be a large part of a send.
