# With 4,200 scattered messages in hand, confirming one twice stops its channel's outcomes

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M2
- Test: `Unconfirmed.IsExactWithRepeatsForTwentyThousandHoweverScattered` in tests/runtime/unconfirmed_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** Plain use at volume: one message in 512 is kept for later, over two million.

**Promise** include/hearsay/worker.hpp: "The first settlement counts, and a later one does nothing", with no limit. M2.

**Seen** All 2,150,400 were confirmed, and none was `delivered` 15 s later: 2 of 2. Control (each once): all were, 2 of 2.

**Cause** (read) `Unconfirmed::remove` (src/client/unconfirmed.cpp) subtracts a hash from a merged span's sum, which then never comes to zero.

**The finder's idea for a fix** Keep a span with few unsettled messages as a list of numbers, and merge only dense ones. State the limit in the header.

## Fix

Spans with few messages are merged into lists, which are exact. So 25,000 unsettled messages need no sum, however scattered.

Past that, a sum also counts its messages. If it has had as many settlements and is not zero, its messages become `unknown`, and the channel goes on. An exact answer for any number would need unbounded memory.
