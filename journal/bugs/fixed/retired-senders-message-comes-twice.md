# A retired sender's message comes twice, or after a later one, once its column is reused

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), and the simulator
- Promises: I1
- Test: `HeldUpMessages.OneThatWasReadDoesNotComeAgain` and the two after it in tests/sim/reused_channels_test.cpp
- Cost: none

## How it showed

A job's message was read and confirmed, and its agent died before it heard so. The job was removed, 120 other jobs reported to that reader, and a new worker got its column. The agent returned, and the reader got the message again, under default settings.
A moved sender's first message likewise followed its second. One that had been read and had then expired was counted as `not_delivered`.

## Cause

A receiver that is short of contacts takes back those of retired senders, and with them the mark of the last message that it accepted. It refused such a sender only while the column was retired. After the reuse, the next contact began with no mark.

## Fix

A contact that was taken back leaves a floor, which every answer and the next contact start from. See [the rule](../../rules/channels-end-with-their-worker.md#what-is-held-up).
