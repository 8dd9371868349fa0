# Once the best of eight keepers is lost, `freshest` of that subject is never reliable again on some machines

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K27, S39
- Test: `CrowdedKeepers.AnswersAreReliableAgainAfterTheBestIsLost` in tests/sim/crowded_keepers_test.cpp
- Cost: a recount, which is one repair from some machines, when a crowded table loses a keeper

## How it showed

Once the best of eight keepers was lost, one machine gave no reliable answer about that subject again.

## Cause

The lost keeper's stamp became the bound on what was left out, and each later claim that found no place renewed the timer that should have ended it.

## Fix

Only living keepers raise the bound, and a recount lowers it. See [whoever drops a claim asks again](../../rules/whoever-drops-a-claim-asks-again.md). The test failed before the fix. The script and its control hold now.
