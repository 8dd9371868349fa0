# A version is never saved if its agent restarts just after its column was reused

- Rank: 2
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `ReusedColumn.SavesThoughItsAgentRestartsWithTheLastOwnersRecord`
- Cost: none

## How it showed

In a run of `--churn`, an agent was killed 8 ms after a new worker had opened. That worker's `wait_for_copies` never succeeded.

## Cause

The disk lacked the entry that gave the column away. The next agent filed the version under the last owner, and set it aside when the record caught up. It counted as taken, so nobody read the mailbox again.

## Fix

A version stays in its mailbox while the record and the fleet in force give its column to different owners.
