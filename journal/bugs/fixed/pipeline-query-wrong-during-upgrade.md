# The example's totals are too low while two builds of it run together

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the example's fixes](pipeline-deploy-trusts-stale-keepers.md)
- Promises: the example's README
- Test: none in the suite, which has one build of the example. The finder's script holds
- Cost: a question carries its prefix twice

## How it showed, and its cause

A regression of those fixes, in no release. With the query worker deployed first, 1,000 samples read as 0, 331 and 671, with nothing `Missing`: 2 of 2. The prefix had changed from a string to bytes, which JSON writes in base64, and older aggregators took that for the prefix.

## Fix

The string stays, and the bytes go in a field of their own.
