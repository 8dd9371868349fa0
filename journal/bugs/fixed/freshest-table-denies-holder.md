# The table of `hearsay freshest` says that nothing is known of a worker that the agent's file lacks

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2
- Test: `test_a_worker_that_the_agent_lacks_is_not_denied_its_holders`
- Cost: `hearsay freshest` exits with 4 if any line is not reliable

## How it showed

Its line said `nothing`, with exit 0, while `hearsay freshest NAME` named a holder.

## Cause

[`freshest_all` has an unreliable entry](silent-all-clear-with-newer-file.md) for such a worker, but the command judges the table by the machine's coverage alone.

## Fix

The table marks each line that is not reliable, for whatever cause, and the command then exits with 4. The warning used to blame this machine, although its agent heard all the others. Now it does so only if the machine's own coverage is not reliable, and otherwise names a worker that the agent lacks, or says that the answer is not settled. `silent`, `health`, `history` and `why` share it.

The test failed before, and the script and its control hold. [`why` had the same mistake](why-hides-unreliable-holders.md).
