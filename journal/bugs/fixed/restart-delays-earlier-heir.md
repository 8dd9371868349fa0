# While a worker restarts again and again, or at a long `event_resolution`, `freshest` about its earlier incarnation reliably names a stale holder after the best one is lost

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: K2, K16, K22, K24, K25
- Test: `ReliableVeryCoarseHolders.NorDoesOneOfAnEarlierIncarnation` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

During a crash loop, or at a resolution of 20 s, reliable answers about an earlier incarnation named a stale holder for over 10 s after its best was lost.

## Cause

The audit covers the newest incarnation. A runner-up of an earlier one waited a whole resolution, from the last restart.

## Fix

It waits `claim_patience` at most, and not at all once there are two later incarnations. The test failed before the fix, and the script holds now.
