# By asking, a coordinator that is a worker pushes the holder on a third machine out of its own answers

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K19
- Test: `ReliableHolders.AskingDoesNotPushOutTheHolderOnAThirdMachine` in tests/sim/reliable_holders_test.cpp
- Cost: a search of one column of the matrix, which [at first](freshest-all-quadratic-for-worker.md) made `freshest_all` much slower in such a fleet

## How it showed

A coordinator's first answer named a holder on a third machine, and no later one did.

## Cause

Asking made the coordinator a holder. Its machine then had the place that is saved for a second one, and it is left out of its own answers.

## Fix

When the outsider was left out, the client finds another in the matrix. The test failed before the fix. The script and its control hold now.
