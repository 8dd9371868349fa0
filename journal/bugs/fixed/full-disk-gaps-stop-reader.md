# On a full disk, gaps that their senders could not learn of stopped the reader for all senders

- Rank: 2
- State: fixed
- Found by: the model that fixed messages, from a reviewer's suspicion
- Promises: O1, M12
- Test: `UnlearntGaps.OnAFullDiskCostNoMessageAndHoldUpNobody` and `OfManySendersWithAPageEachStopNoReaderOnAFullDisk` in tests/sim/gap_bounds_test.cpp
- Cost: none, since gaps [no longer go to disk](../../tables-of-outcomes.md)

## How it showed

In the simulator, a receiver left its first message unconfirmed while every other one expired, and its disk was full. After a while it got nothing more, from any sender. The same happened with a backlog from 98 senders.

## Cause

At 256 KiB of gaps in memory the reader waits. [The purge](full-disk-purges-live-messages.md) was to keep them below that, but it stopped no new messages, spared senders with a single page, and ran for only eight senders at once.

## Fix

From half of that memory, senders that have more than their share must wait, so the purge is left to backlogs that were queued before. If the reader has still waited for 3 s, the purge goes by the same share, and the reader waits only until that has been through all of them. Both tests failed before the fix.

Our first version did not wait those 3 s, and [purged senders that kept up](full-disk-purges-prompt-sender.md).
