# A channel stayed on a moved receiver's dead machine while its agent kept stalling, or the successor's lives were short

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to messages
- Promises: M17
- Test: `Moved.ItsDeadMachineIsGivenUpAmidStallsOfTheSendersAgentAndShortLives` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

With a long timeout, the sender's agent stalled for 0.25 s once a second, or the successor lived 0.7 s at a time. After 30 s the channel had not moved on.

## Cause

[The fix](failover-waits-for-dead-machine.md) wanted a whole second since the agent's last gap and the receiver's last end, so that the old machine could be heard first.

## Fix

It judges the agent's gaps as the timeout does, and waits for the old machine while a route leads there. The test failed before the fix.
