# Confirming a retired worker's old id gives `delivered` to a new worker's message that nobody confirmed

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads from reading
- Promises: M3, M8, R9
- Test: `ReusedChannels.ASuccessorsConfirmOfAnOldIdDeliversNothing` in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

A reader crashed with a new worker's job in hand. Its successor confirmed a noted id of the column's last owner, and the new worker was told `delivered`.

## Cause

Any id of a retired sender is accepted, since its contact may be gone. `release_settled` then raised `confirmed` to the contact's reading, which was the predecessor's.

## Fix

A settlement moves `confirmed` only within a reading of this incarnation, from that very sender. See [the rule](../../rules/channels-end-with-their-worker.md).
