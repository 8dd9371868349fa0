# A reply wakes every thread that waits on its worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), loading 3cb2bf44
- Test: `Crowd.*` in tests/runtime/threads_test.cpp
- Cost: a thread that is not the lookout is woken by it, and so one wake-up later

## How it showed

Beside 256 threads that waited for a stopped server, a request took 3.7 ms of CPU instead of 35 µs. Waits for messages, room and outcomes had the same fault.

## Cause and fix

All slept on the mailbox's one futex, and each also woke ten times a second to show life. Now one thread for each kind of event sleeps there. [Many threads on one worker](../../threads.md) has the design.
