# `leave` overlooked the queue of a worker in a reused column

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was sanitizers and fuzzers
- Promises: R14
- Test: `test_it_refuses_while_a_message_is_unread`, though with a new column. Only its script reuses one
- Cost: none

## How it showed

It left over an unread message.

## Cause

It looked a column up among public ids.

## Fix

The command and the agent judge by the same function, `hindrances_to_leaving`, which goes by columns alone.
