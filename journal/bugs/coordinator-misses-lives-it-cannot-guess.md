# examples/coordinator.cpp misses a life that only published, if that lay amid many others while its agent was down

- Rank: 3
- State: open
- Found by: the model that fixed the clients
- Promises: B8
- Test: tests/bugs/coordinator-misses-lives-it-cannot-guess.sh, expected to fail
- Cost: none

## How it showed

While the coordinator's agent was down, a worker had four lives that published nothing, one that did, and four more. The coordinator said that it had missed changes, and never named that one. The newest state was not affected.

## Cause

What is left of [coordinator-misses-lives-while-agent-down](coordinator-misses-lives-while-agent-down.md). The example guesses three numbers on each side of what it missed. A reboot of the worker's machine on both sides would hide a life too.

## Fix

Not fixed. More guesses only move the limit. A fetch would have to name the next earlier incarnation that published, which is a new field on the wire, at the desks and in three APIs.
