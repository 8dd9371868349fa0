# `hearsay receive --reply` drops replies in a burst, and confirms their requests

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: L8, U4
- Test: `test_receive_answers_every_request_of_a_burst` in tests/python/test_commands_as_peers.py
- Cost: an asker that takes no replies holds the command up for a second

## How it showed

Of ten requests at once, five got no reply of 20 KB.

## Cause

It tried each reply once, and confirmed the request whatever came of that.

## Fix

It waits for room, and rejects a request that it cannot answer.
