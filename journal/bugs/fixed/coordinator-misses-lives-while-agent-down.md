# examples/coordinator.cpp cannot recover a life that only published, and began and ended while its agent was down

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to the clients
- Promises: B8
- Test: `test_the_coordinator_recovers_lives_that_published_while_its_agent_was_down` in tests/cli/test_examples.py
- Cost: up to six fetches in vain where a worker's numbers have jumped

## How it showed

The coordinator's agent was stopped for a few seconds, and a publishing worker lived and crashed meanwhile. `fetch --incarnation` gave its state, and the coordinator never named it. The newest state was not affected.

## Cause

What is left of [example-coordinator-skips-a-life](example-coordinator-skips-a-life.md). The watch says only `missed`, and `earlier` names only lives that another worker has learnt of. No call lists the incarnations that have published.

## Fix

The example says when it has missed changes, and follows `earlier` also for a worker that had not started at its first look.
A worker's starts mostly get consecutive numbers, so it also fetches the three after the life that it last saw and the three before the present one. A wrong guess gives `empty`, and is dropped.
The test failed before. What is left is [coordinator-misses-lives-it-cannot-guess](coordinator-misses-lives-it-cannot-guess.md).
