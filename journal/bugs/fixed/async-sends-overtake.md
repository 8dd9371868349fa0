# Python: of sends started in order with `gather`, every 64th arrives after all the rest

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: B4, M1
- Test: `test_sends_that_overlap_keep_the_order_in_which_they_began` in tests/python/test_asyncio.py
- Cost: Tasks that send to one peer in tight loops take turns for each message, and a small send waits behind a large one that has no room

## How it showed

Of 200 sends that were started in order with `gather`, every 64th arrived after all the rest.

## Cause

Every 64th call lets other tasks run before it sends, and their sends went ahead. So did any that fitted, while an
earlier one waited for room.

## Fix

While a send gives way, later ones to that peer do too, and the loop resumes them in order. Those that wait for room
stand in a line for each peer, which `send_to_all` joins as well. To give way after sending would break the promise that
a cancelled send has sent nothing. The test failed before and passes now. The script and its control hold.
