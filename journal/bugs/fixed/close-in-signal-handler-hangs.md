# A `close` in a signal handler hangs for ever if the signal came during a call

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: C7
- Test: `runtime.Interruptions.ACloseInAHandlerThatBrokeIntoACallFails`
- Cost: such a `close` fails, and the worker ends as one that crashed

## How it showed

A busy worker whose SIGTERM handler called `close` or `exit` never ended, in 33 of 40 runs.

## Cause

`close` waited for the handle's lock, which the interrupted call of the same thread held.

## Fix

The lock holds its thread's address, and `close` fails with `invalid_argument` if that is the caller's. It cannot go on instead, since the interrupted call may have half written a message.
A handler that breaks into the C library's allocator can still hang in it, as with any function that allocates.
