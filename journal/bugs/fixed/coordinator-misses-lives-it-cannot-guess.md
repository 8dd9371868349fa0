# examples/coordinator.cpp misses a life that only published, if that lay amid many others while its agent was down

- Rank: 3
- State: fixed
- Found by: the model that fixed the clients
- Promises: B8
- Test: `test_the_coordinator_recovers_lives_that_published_while_its_agent_was_down` in tests/cli/test_examples.py
- Cost: up to 33 bytes in an answer, and a survey where the worker's machine has not caught up

## How it showed

While the coordinator's agent was down, a worker had four lives that published nothing, one that did, and four more. The coordinator said that it had missed changes, and never named that one. The newest state was not affected.

## Cause

What is left of [coordinator-misses-lives-while-agent-down](coordinator-misses-lives-while-agent-down.md). The example guesses three numbers on each side of what it missed. A reboot of the worker's machine on both sides would hide a life too.

## Fix

More guesses only move the limit. Every fetch now lists the incarnations of which a version is kept, and the example fetches once for each gap between two lives that it saw, or until the answer is sure.
A machine that has lost its disk can vouch for its running worker's newest version before it has the earlier ones back. Its answer then says that its list is short, and a survey completes it.
