# A move of the `metrics` address that fails once is never tried again, and the old address is closed too

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), known
- Promises: H13, F11
- Test: `test_metrics_stay_where_they_are_until_their_new_address_is_free` in tests/cli/test_agent_process.py, and `test_two_agents_of_one_host_can_swap_ports`
- Cost: none

## How it showed

Two machines of one host swapped their metrics ports, and got the file 2 s apart. The first served on neither address from then on.

## Cause

The old server was closed first, and a failure to open the new one was only logged.

## Fix

The old server stays, and the move is tried every 2 s. That alone would have made a swap wait for ever, as it already did for `listen`, which no report had found. So an agent gives up at once an address that the new file gives to another. The test fails on 0.3.0 and passes now, and the script and its control hold.
