# A message for a retired worker reaches the 256th next owner of its column

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), by reading
- Promises: I1
- Test: `HeldUpMessages.OneForARetiredWorkerReachesNoStranger256OwnersLater` in tests/sim/reused_channels_test.cpp
- Cost: two more words are read for each channel that sends to a reused column

## How it showed

Staged in the simulator: a message waited in the mailbox of a machine whose agent was down, while its receiver's column changed hands 256 times. It was then delivered to a stranger. With real programs that takes over an hour.

## Cause

An envelope has only the low eight bits of its receiver's reuses.

## Fix

The agent reads the whole count, which the worker already keeps for its outcomes. See [the rule](../../rules/channels-end-with-their-worker.md#what-is-held-up).
