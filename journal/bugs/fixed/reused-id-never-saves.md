# A worker with a reused id can never save

- Rank: 2
- State: fixed
- Found by: an independent tester (a model)
- Promises: none
- Test: `Simulator.Churn`, by its check `unsaved state`
- Cost: none

## How it showed

With no fault, `wait_for_copies` timed out for ever and gave no reason, if the id's last owner had saved.

## Cause

A worker's first change of set starts from term 0. The members still had the last owner's term in their marks, and called the change outdated. The churn runs demanded no save; once they did, 11 of 20 failed.

## Fix

Until its first set, a worker's marks go by the entry that last edited it, which is above every term of an earlier owner. Clearing the marks when the owner changes would have missed a change made while the agent was down.
