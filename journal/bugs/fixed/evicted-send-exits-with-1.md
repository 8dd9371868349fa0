# `hearsay send` exits with 1, and blames the receiver, when its own worker is retired during the last wait

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: L2
- Test: `test_send_says_so_if_its_worker_is_retired_while_it_waits` in tests/python/test_commands_as_peers.py
- Cost: none

## How it showed

It blamed the receiver, with no word of the eviction.

## Cause

It dropped the error of its `close`.

## Fix

It prints the outcomes, and then exits with 8.
