# A watch skips the first incarnations of a boot without `missed`, if its agent was down for the boot

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: L17
- Test: `PresenceOfAWorker.AWatchSaysWhenItHasMissedTheFirstIncarnationOfABoot` in tests/sim/presence_test.cpp
- Cost: none

## How it showed

The `watch` check now demands `missed` wherever the worker's machine can have counted a skipped start. One of 400 seeds failed.

## Cause

The roster passed over a worker whose report had no time, which it took for one that it had never heard of. But link states can tell a new agent of a boot before any bulletin does, and the report that ends the old incarnation then has no time either.

## Fix

A worker of which an incarnation is known has been heard of. The test fails without that.
