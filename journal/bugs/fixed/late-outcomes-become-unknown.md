# Confirmed messages end `unknown` when their sender reads its outcomes late (a break that the changelog declares)

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was earlier bugs
- Promises: M16
- Test: `Rejecting.ASenderThatLooksLateIsAwaitedForTheTimeoutAndNoLonger` in tests/sim/rejections_test.cpp
- Cost: a reader whose table is full can stand still for `delivery_timeout` longer

## How it showed, and its cause

**Takes** plain use at volume: 400,000 queued messages of which every other expires, and a sender that reads outcomes after the reader has finished.

**Promise** 0.4.0's promise 4: without a fault, a confirmed message is `delivered`. Today's M16 and "Breaks" allow the loss, so no promise of today's list is broken.

**Seen** All 200,000 live messages are received, so the old bug (a purge) has not come back. But about 157,000 of them end `unknown`: 3 of 3 runs. `CONTROL=1` (room on the disk) fails alike, so the disk plays no part. 0.4.0 gives no `unknown` (1 of 1). With a sender that reads outcomes meanwhile, all are exact (1 of 1).

**Cause** (read) src/protocol/messages/outcomes/gaps.hpp, `Gaps`: the table is now bounded, and the oldest gaps of a sender that has stopped learning are merged into one `unknown`.

**The finder's idea for a fix** None if the trade stands. Then the script should judge only that all are received and none is `not_delivered`. That makes it easier, so it was left failing.

## Fix

See [the rule](../../rules/wait-before-blurring.md). The script's sender looks after its reader has stood still for 3 s, and now loses nothing.

**This mends only a part.** A sender that is about 50,000 failures behind, and then does not look for 2 s plus `delivery_timeout`, still gets `unknown`. That is the price of the memory bound, and the promises state it.
