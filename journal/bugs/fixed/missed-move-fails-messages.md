# An agent that was away while a worker was moved takes it for still running on its old machine, and fails messages to it at once as `unknown`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M7
- Test: `Moved.MessagesWaitForItThoughTheirAgentMissedItsEnd` in tests/sim/moved_workers_test.cpp
- Cost: none

## How it showed

An agent was down while a worker closed and was moved. It then failed messages to that worker at once, as `unknown`.

## Cause

Only the old machine reported the end, and only for twice the timeout. The new home's report had no incarnation, and was ignored.

## Fix

That report is taken once the file has the move and the old machine has not told of the worker for a second. The life then counts as lost, on the new home, so messages wait. The test failed before the fix and passes now, and the script and its control hold.
