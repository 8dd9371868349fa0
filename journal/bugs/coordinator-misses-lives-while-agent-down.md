# examples/coordinator.cpp cannot recover a life that only published, and began and ended while its agent was down

- Rank: 3
- State: open
- Found by: an independent tester (a model), fixes to the clients
- Promises: B8
- Test: tests/bugs/coordinator-misses-lives-while-agent-down.sh, expected to fail
- Cost: none

## How it showed

The coordinator's agent was stopped for a few seconds, and a publishing worker lived and crashed meanwhile. `fetch --incarnation` gave its state, and the coordinator never named it. The newest state was not affected.

## Cause

What is left of [example-coordinator-skips-a-life](example-coordinator-skips-a-life.md). The watch says only `missed`, and `earlier` names only lives that another worker has learnt of. No call lists the incarnations that have published.

## Fix

Not fixed. It needs such a call, with a change of the wire. The example now says when it has missed changes, and follows `earlier` also for a worker that had not started at its first look.
