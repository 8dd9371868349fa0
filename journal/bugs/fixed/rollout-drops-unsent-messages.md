# `leave` dropped messages that were yet to be sent

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: T3
- Test: `test_it_refuses_while_a_message_is_unsent`
- Cost: none

## How it showed

A crashed worker's last messages never arrived.

## Cause

It did not look at send buffers.

## Fix

The command and the agent judge by the same function, `hindrances_to_leaving`, which counts them.
