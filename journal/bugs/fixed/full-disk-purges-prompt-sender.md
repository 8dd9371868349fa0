# On a full disk, a sender that kept up was purged along with one that was far behind

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: M12, O1
- Test: `UnlearntGaps.OfOthersCostASenderThatKeepsUpNoMessageOnAFullDisk` in tests/sim/gap_bounds_test.cpp
- Cost: The reader waits 3 s before senders with less than a page of gaps are purged

## How it showed

One sender was 115,000 gaps behind, and a hundred had one each. Of another's 1,500 lasting messages, as few as 358 arrived, although it read its outcomes at once.

## Cause

[An earlier fix](full-disk-gaps-stop-reader.md), never released, purged any sender that had more than its share. Among a hundred that is 160 gaps, which a reader logs before any sender could ask.

## Fix

The share counts only once the memory has been full, and the reader has waited, for 3 s. Until then only senders with more than a page are purged, as before. The test failed before the fix.
