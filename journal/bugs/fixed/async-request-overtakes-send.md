# asyncio: a `request` overtakes an urgent `send` to the same peer that began first

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: P9
- Test: `test_a_request_does_not_overtake_an_urgent_send` in tests/python/test_held_up_calls.py
- Cost: none

## How it showed

Of 640 urgent sends that a request followed, 10 arrived after it.

## Cause

Every 64th send lets other tasks run first, and requests did not wait for that.

## Fix

They do, as later sends do.
