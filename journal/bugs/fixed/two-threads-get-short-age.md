# When threads ask `knows(p, q)` on one idle worker at once, one gets an age that is short by the whole idle time

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), clients
- Promises: K11
- Test: `Ages.AreNotShortWhenThreadsWakeAnIdleWorkerTogether` in tests/runtime/queries_test.cpp
- Cost: one more reading of the clock in each tick of the kernel that has a question

## How it showed

Three threads asked together after 2 s with no call. A few answers in a hundred gave a stale row an age of 9 to 143 ms.

## Cause

Quick calls go by the time of an earlier call in the same tick of the kernel. The first question noted the new tick, let go of the lock, and only then took it again to read the clock.
A call in between saw no new tick, and took the old time. A send would have done the same.

## Fix

The tick and the time are noted under one lock. The test failed in six runs of six before. The simulator has no threads, so it could not have found this.
