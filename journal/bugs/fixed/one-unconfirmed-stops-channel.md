# One unconfirmed message can stop its channel as "full", while the queue is empty

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: M8
- Test: `KeptFates.BehindOneUnsettledMessageDoNotStopTheirChannel` in tests/sim/kept_fates_test.cpp
- Cost: once the table is full, the oldest messages behind the unsettled one are `unknown`

## How it showed

A receiver kept one message unconfirmed, and confirmed the rest, while every other one expired. After 8 to 11 million sends the channel took no more, and `why` said both that nothing was unread and that the queue was full.

## Cause

Outcomes come in order, so all gaps behind the unconfirmed message must be kept. [Their room is bounded](gaps-pass-spill-quota.md), by half of the quota or 4 MiB.

## Fix

Exact outcomes in order and bounded room leave only a wait, so exactness gives way: [the oldest gaps are merged](../../tables-of-outcomes.md). The unsettled message itself keeps its true fate.
