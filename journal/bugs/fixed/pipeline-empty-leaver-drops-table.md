# The example's only aggregator confirms its first samples as it moves, and ends with the only copy

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the clients
- Promises: O8
- Test: `test_a_lone_aggregator_stays_for_first_samples_that_it_reads_as_it_leaves`
- Cost: none

## How it showed

It was told to move while its first 1,000 samples were on their way. It confirmed them and exited with 0, and its successor had no copy to pull.

## Cause

It looked for a copy only before its drain, when its table was empty.

## Fix

It [looks again as its last step](pipeline-deploy-trusts-stale-keepers.md#fix).
