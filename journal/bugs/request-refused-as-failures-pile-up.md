# A request is refused with `outcomes_unread`, though its asker has nothing to read

- Rank: 3
- State: fixed
- Found by: the project's own CI, once, under ASan
- Promises: U5
- Test: `EndingWaits.NoRequestIsRefusedOnWordThatFailedOnesArePilingUp` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

`Requesting.NoneIsRefusedForRequestsThatFailed` failed one `try_request`, after 2,000 requests had been rejected.

## Cause

A request that finds `is_far_behind` takes in all outcomes, and then looked at the flag again. The agent runs meanwhile. `Outbox::record_waiting` first stores how far the ring now reaches, then empties its table, and only then publishes the flag anew. For a channel at rest, that first store kept the old flag. So for as long as 4,000 ranges take to erase, the channel looked both read to its end and far behind.

A look by `make_room`, after the check, could refuse in the same way.

## Fix

A request or an urgent message is refused only if the ledger has no room to take the outcomes in, and nothing is looked at afterwards. The agent's first store clears the flag, since an ordinary send could meet it too, just after a call of `outcomes`.

The simulator missed it because a worker's call is one step there. The test writes what the agent had stored at that moment.
