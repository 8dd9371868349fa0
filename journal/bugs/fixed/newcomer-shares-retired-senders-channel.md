# `left_unsettled` blames a new worker for a retired one's message, which also holds back the new one's outcomes

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: Q9, M8, N9
- Test: `ReusedChannels.AJobOfARetiredSenderHoldsBackNoOutcomeAndIsListedAsItsOwn` and `ReusedChannels.ABacklogAcrossTwoReusesNamesEachSender` in tests/sim/reused_channels_test.cpp
- Cost: letters and readings changed their layout. `left_unsettled` names up to 4,096 retired senders on a track

## How it showed

A reader held a job of a worker that retired, and confirmed the only message of its column's next owner. That one's `flush` timed out. After a crash, `left_unsettled` named the confirmed message, and not the job.

## Cause

Both owners shared one `confirmed` mark and one reading, and `Unconfirmed` went by column.

## Fix

The old range moves out of the contact, by [the rule](../../rules/channels-end-with-their-worker.md).
