# Messages confirmed seconds earlier ended `unknown`, if four others had expired while the sender was busy

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M6, M37
- Test: `KeptFates.OfABusySenderOutlastItsAgentAndTheReceiversMachine` in tests/sim/kept_fates_test.cpp
- Cost: a sixteenth of the agent's spare memory, taken from the references

## How it showed

A sender made no call for a while. Its receiver's machine then rebooted, or the receiver moved. 15 of 20 messages that had been confirmed 3 s earlier were `unknown`.

## Cause

The channel's eight runs of outcomes were full, so its agent kept nothing of later statuses.

## Fix

[Fates are kept until they are read](../../rules/fates-are-kept-until-read.md). The test failed before the fix. The script failed before, and holds now.
