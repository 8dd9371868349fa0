# `health` and `why` blame a backlog on the wrong sender, once its real filler, in a reused column, has restarted

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), answers
- Promises: H3
- Test: `KeepsItsShareOfABacklogThroughARestart` and `HasAllOfABacklogThatBeganAfterItCameForANewAgentToo` in tests/sim/next_owners_test.cpp
- Cost: none

## How it showed

A sender in a reused column restarted, and had 1 of its 1,001 messages. It was never released.

## Cause

[The fix for a newcomer's blame](newcomer-blamed-for-retired-workers-backlog.md) took the lack of an earlier owner's end to mean that the agent had not seen the change.

## Fix

It means that there was nothing to remember, unless the agent has not looked for seconds and the backlog is older than the owner. In that case a share can still be too low. The contact would have to keep the count at each change of owner, and it has no room.
