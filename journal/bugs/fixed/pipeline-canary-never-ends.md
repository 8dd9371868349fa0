# A new aggregator of the example never ends while its keepers have the build before

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), who tried [the example's fixes](pipeline-deploy-trusts-stale-keepers.md)
- Promises: the example's README
- Test: none in the suite, which has one build of the example. The finder's script holds
- Cost: such a keeper's word is taken at the round that it claims

## How it showed, and its cause

A regression of those fixes, in no release: 2 of 2. An aggregator now asks a keeper which round it has before it ends, and the earlier build answered that question with a summary.

## Fix

A summary counts as that keeper's word that it has the table.
