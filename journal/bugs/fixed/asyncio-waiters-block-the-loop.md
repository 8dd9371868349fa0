# AsyncWorker: N waiting tasks cost N squared in every wake-up, so a paused receiver freezes the sender's whole event loop

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: P15, P11, O1
- Test: `test_tasks_that_wait_in_vain_are_not_woken` in tests/python/test_asyncio.py
- Cost: none

## How it showed

With 10,000 tasks waiting in `flush`, one turn of the loop took 1.5 s.

## Cause

Each wait went over every waiter's interest, and any one's timer woke them all.

## Fix

Tasks that wait for the same thing stand in a line, and only the first watches the descriptor. The others have just
their own timeouts. Greenlets' interests are kept in a set for each. The test failed before and passes now. The script
and its control hold.
