# After one urgent message whose outcome is unread, rejected requests stop failing, for good

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: U4, U5
- Test: `EndingWaits.RejectedRequestsFailBehindAnUnreadUrgentOutcome` in tests/sim/ending_waits_test.cpp
- Cost: none

## How it showed

Behind one unread urgent outcome, the fourth rejected request and all later ones waited out their deadlines.

## Cause

The ring filled with a delivered run. Later failures went to the agent's table, which raised no count, so the worker never looked again.

## Fix

`Outbox::keep_fate` signals every failure, wherever it puts it.
