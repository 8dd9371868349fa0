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

A request that finds `is_far_behind` takes in all outcomes, from the ring and then from the agent's table, and then looked at the flag again. The agent runs meanwhile. If it refills the ring between those two reads, the table no longer starts where the ring ended, and nothing more is taken. The flag is then still set, and the request was refused. With a sleep of 30 ms between the reads, the old code failed that test in 10 of 10 runs, and the new in none.

Our first guess was another window: `Outbox::record_waiting` stores the ring's new end beside the old flag, before it empties its table. A sleep there failed nothing in this test, since only a channel whose record was given back carries that flag.

## Fix

A request or an urgent message is refused only if the ledger has no room to take the outcomes in, and nothing is looked at afterwards. The agent's first store also clears the flag.

The simulator missed it because a worker's call is one step there. The test writes the flag as the last look would have found it.
