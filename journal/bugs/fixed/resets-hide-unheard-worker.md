# While its receiver's agent keeps restarting, a worker whose only receiver is full is never listed as unheard

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: B9, K2, L11
- Test: `Grounds.AWorkerWhoseReceiverIsFullIsUnheardHoweverOftenThatAgentRestarts` in tests/sim/testimony_test.cpp
- Cost: after a reset, a channel that was full waits one more round trip

## How it showed

While a full receiver's agent restarted every 1.5 s, 90 of 90 reliable answers left out a sender of which nothing had been accepted for 15 s.

## Cause

After each reset the channel forgot that it had no room, and sent its message again. Any message in flight may be news.

## Fix

A channel that waits for room only asks again. The test failed before the fix. The script and its control hold now.
