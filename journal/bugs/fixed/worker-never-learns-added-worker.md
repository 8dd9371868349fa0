# A worker that starts while its own copy of the fleet file lags its agent's never learns of the added workers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: F13, K36, U27
- Test: `Reloading.AWorkerThatOpensOnAnOlderFileKnowsItsAgentsWorkers` in tests/runtime/changes_test.cpp
- Cost: none

## How it showed

A worker started while its own copy of the fleet file lagged its agent's. It never found the added workers, even once its copy had them.

## Cause

At first `Directory::follow` took the file that it had read for at least as new as the agent's, and noted the agent's digest as followed.

## Fix

The agent's listing always stands. At first the file adds only the ids that the agent has not heard of, which the listing can now show, since it has retired ids too. The test failed before the fix and passes now, and the script and its control hold.
