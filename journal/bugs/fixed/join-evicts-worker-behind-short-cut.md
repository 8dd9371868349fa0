# A `join` evicts a running worker that restarted just as a short cut began

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: R7
- Test: `Applications.AJoinSparesAWorkerThatRestartedBehindAFreshCut`
- Cost: a join that moves a worker waits for its old machine's next bulletin, about 0.1 s

## How it showed

A standby's join succeeded 0.2 s after the worker had opened behind the cut, and evicted it.

## Cause

A machine counts as heard for a second after a cut, and its last word was that the worker had closed.

## Fix

The ruling waits for word of that machine from after the application. A restart in the instant between that word and the entry can still lose to the join.
