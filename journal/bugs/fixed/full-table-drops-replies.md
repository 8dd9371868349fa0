# The request after the 65,536th throws away replies that arrived in time

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), the clients
- Promises: U6, U7
- Test: `LongWaits.AFullTableOfRequestsIsSmallAndKeepsEveryResult` in tests/runtime/long_waits_test.cpp
- Cost: a request that is never taken or cancelled keeps its place, as the manual said

## How it showed

One `try_request` past the limit made the replies of 65,536 others vanish.

## Cause

A full table forgot every request whose deadline had passed.

## Fix

It forgets none.
