# 150 urgent rejections during a restart of the agent turn all earlier confirmed messages into `unknown`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: M19, M10
- Test: `Rejecting.MoreThanTheRingHoldsCostsNoEarlierMessageItsFate` in tests/sim/rejections_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** An ordinary fault: the receiver's agent is away for a second while a batch is settled.

**Promise** M19: `reject` waits "only once about a thousand rejections are untaken", and only confirmed messages "between later rejections" may be `unknown`. M10: such a restart fails nothing.

**Seen** 300 were confirmed *before* the first of 150 rejections, and all 450 were `unknown`: 2 of 2. So were all 1,400 on the ordinary track with 1,100 rejections (`TRACK=ordinary`), 1 of 1. Control (100 rejections): 300 `delivered`, 2 of 2.

**Cause** (read) A side track's gap log is much smaller than the ordinary one. When a log is full, `log_rejection` (src/client/skipping.cpp) stores only an upper mark, `unlogged`, and `fates_after` makes all that has no outcome up to it `unknown`.

**The finder's idea for a fix** Store the lower mark too, and extend the last logged gap when a rejection adjoins it. Give the urgent figure in worker.hpp, and this limit in promises.md.

## Fix

`unlogged` is now a range, and counts like any other gap. It starts afresh once its sender has learnt of it.

The urgent ring still has 128 places, and the header now says so: 1,024 would take 70 KB from every mailbox. So with no agent for a second, confirmed urgent messages between the 129th rejection and the last are `unknown`. The last logged gap is not extended, since the agent may be reading it.
