# A thread that keeps asking questions starves the others on its worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), loading 3cb2bf44
- Test: `CallLock.*` in tests/runtime/call_lock_test.cpp, and `LongQuestions.HoldUpNoSend`
- Cost: a load and a branch in each call

## How it showed

Beside a thread that called `freshest_all` over and over in a fleet of 1,000, the median request took 20 ms.

## Cause and fix

A thread that found the lock taken slept for up to 1 ms, and got in only if it then looked between two calls. The lock now has a line, and long questions do not hold it. [Many threads on one worker](../../threads.md) has the design.
