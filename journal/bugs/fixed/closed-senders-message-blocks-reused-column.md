# A sender closes with a message under way to a worker in a reused column, and its channel there is stuck for good

- Rank: 2
- State: fixed
- Found by: the simulator, seed 45 of `--churn`. The fix of [held-up-message-reaches-256th-owner](held-up-message-reaches-256th-owner.md) caused it, and 3cb2bf44 lacks that fix
- Promises: 4, since the successor's messages got no outcome
- Test: `LeftByAClose` in tests/sim/reused_channels_test.cpp
- Cost: from a column's 256th reuse on, a message that a close has reported as `unknown`, and that has not left, may be dropped instead of sent

## How it showed

Two messages had left for a machine whose agent then died. Their sender closed, and was told `unknown`. When the agent came back they were not sent again, and nor were the 21 of the sender's successor behind them.

## Cause

The agent took any message that its sender had reported for one to an earlier owner of the column. But a close that times out reports messages too. They could so go nowhere, and since they had left, only the receiver's end could settle them. One that had not left was dropped, though its agent should still try to deliver it.

## Fix

A reported message whose eight bits are the latest owner's is for that owner, if the column has had under 256 reuses, or if its channel has already left for that owner. Otherwise it fails as before, and holds nothing up.
