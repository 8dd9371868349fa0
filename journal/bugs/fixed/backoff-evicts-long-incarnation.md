# A supervisor's back-off makes a brief incarnation look long, and every machine forgets the holders of the long one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K26
- Test: `KeptIncarnations.AWaitBetweenRestartsIsNoPartOfALife` in tests/sim/kept_incarnations_test.cpp
- Cost: none

## How it showed

A worker lived 5 s, and then three times for 0.4 s with one wait of 8 s. Every machine forgot the holders of the first.

## Cause

A life was taken to last until its successor was learnt of.

## Fix

See [lasting lives](../../rules/lasting-lives.md). The test failed before the fix. The script and its control hold now.
