# Once about 100 retired senders each had an unconfirmed message, no new worker could reach that receiver

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), core
- Promises: M2, O1
- Test: `Replacing.UnconfirmedMessagesOfRetiredWorkersKeepNobodyOut` in tests/sim/turnover_test.cpp
- Cost: 672 bytes for each such sender, until the receiver confirms or ends

## How it showed

A receiver left one message unconfirmed from each of 100 senders, which were retired. The next ten new workers' messages had no outcome after 20 s.

## Cause

Those contacts are rightly kept, since the receiver may still confirm. But a full table refused new senders.

## Fix

Contacts go beyond the plan, and the send buffers give way for them. The test failed before the fix. The script failed before, and holds now.
