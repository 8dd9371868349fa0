# A crashed sender's messages never reached the receiver's successor, if five earlier ones had expired

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: M11, M19, C12
- Test: `KeptFates.OfACrashedSenderDoNotKeepItsLastMessagesFromASuccessor` in tests/sim/kept_fates_test.cpp
- Cost: past the fate log, a sender that stays away for the timeout gets `unknown` for the rest of an ended queue

## How it showed

The successor got none of ten jobs in 20 s, and all of them as soon as the sender was opened again.

## Cause

The ended queue could not be settled while the ring of outcomes was full, so the channel stayed bound to it.

## Fix

[Fates are kept until they are read](../../rules/fates-are-kept-until-read.md). If even the log is full, the sender is not running and messages have waited for the timeout, the rest of the old queue becomes `unknown`, so that they can go. The test failed before the fix. The script failed before, and holds now.
