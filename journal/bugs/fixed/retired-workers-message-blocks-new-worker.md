# A message that waits for a retired worker stops its sender's channel to an unrelated new worker

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), every promise
- Promises: I1, R9, U1
- Test: `ReusedChannels.AMessageThatWaitsForARetiredWorkerFailsAndHoldsUpNoOther` in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

A message to a new worker took 42 s, behind one that waited for its column's last owner.

## Cause

Only the timeout failed messages for a retired worker.

## Fix

They fail at once, with the guards of those that expire, so that none which may have been received is called `not_delivered`. See [the rule](../../rules/channels-end-with-their-worker.md).
