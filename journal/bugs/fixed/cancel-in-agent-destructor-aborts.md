# A cancelled thread that destroys its embedded `Agent` aborts the process

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: C7
- Test: `runtime.Interruptions.NoCallOnAWorkerActsOnACancellation`
- Cost: none

## How it showed

"terminate called without an active exception", in 10 of 10 runs.

## Cause

The destructor joins the agent's thread, which is a cancellation point. [The fix for workers](pthread-cancel-aborts-process.md) had looked only at the client library.

## Fix

Cancellation is off there, in the log's destructor, and where a question names rows to the agent.
