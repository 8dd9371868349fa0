# `outcomes` calls a rejected request `delivered`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: U5, M3
- Test: `EndingWaits.NoDeliveredRangeSpansARequestThatFailed` in tests/sim/ending_waits_test.cpp
- Cost: a worker that never reads its outcomes is refused urgent sends after about 18,000 more failed requests between them

## How it showed

With over 18,000 outcomes unread, a rejected request lay within a `delivered` range.

## Cause

Such ranges are joined across requests, whatever became of those.

## Fix

A request that fails ends the range.
