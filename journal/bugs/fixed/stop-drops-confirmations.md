# An agent that was stopped in the orderly way exited without sending the confirmations that it owed

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M10
- Test: `KeptFates.AreToldBeforeTheReceiversAgentStops` in tests/sim/kept_fates_test.cpp
- Cost: an agent that is still being sent messages takes all of its 250 ms to stop

## How it showed

A worker drained and closed, and its agent was stopped. 6 to 48 of 600 confirmed messages were `unknown`.

## Cause

Statuses wait 25 ms for company, and a stopping agent waited only for its links' queues.

## Fix

[Fates are kept until they are read](../../rules/fates-are-kept-until-read.md). The test failed before the fix. The script failed before, and holds now.
