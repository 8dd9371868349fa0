# With compact mailboxes, a restart of the receiver's agent turned outcomes `unknown` from 15 gaps on

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M9, M15
- Test: `KeptFates.OutlastItWithCompactMailboxes` in tests/sim/kept_fates_test.cpp
- Cost: none

## How it showed

500 gaps behind, 714 of 1,000 messages were `unknown` after an orderly restart.

## Cause

A new agent had only the mailbox's ring of gaps, which has 16 places in a compact one.

## Fix

[Fates are kept until they are read](../../rules/fates-are-kept-until-read.md). The test failed before the fix. The script failed before, and holds now. After a kill the ring is still all that is left of what senders' agents had not yet fetched, and promise 4 now gives its compact size.
