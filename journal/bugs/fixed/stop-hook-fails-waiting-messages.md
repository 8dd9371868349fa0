# `leave` overlooked messages that had only just come

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: R14, T3
- Test: `test_it_refuses_while_a_message_is_unread`
- Cost: none

## How it showed

In a rollout, messages that waited for a successor failed.

## Cause

It read a status that was up to a quarter of a second old, and the agent checked nothing.

## Fix

The command and the agent judge by the same function, `hindrances_to_leaving`, the agent just before it proposes. A message that comes while that entry is being decided still fails back to its sender. Refusing for empty queues too would close that gap, but would hold each node for the whole grace, which is longer than the hook may take.
