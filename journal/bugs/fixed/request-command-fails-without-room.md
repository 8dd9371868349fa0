# `hearsay request` exits with 7 at once if its channel has no room, whatever `--timeout` says

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: L8, L2, M7
- Test: `test_request_waits_for_room_until_its_timeout` in tests/python/test_commands_as_peers.py
- Cost: none

## How it showed

With its channel full, it exited with 7 at once.

## Cause

It tried once.

## Fix

It waits for room until its timeout.
