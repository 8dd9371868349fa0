# K22 also fails for a quiet subject at the default resolution: 0.2 s after its best holder is killed, `hearsay freshest` exits with 0

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: K22
- Test: `ReliableHolders.AQuietSubjectsNextReliableAnswerHasTheHeirs` in tests/sim/reliable_holders_test.cpp
- Cost: an answer is not reliable for a second after a better holder or reader is lost

## How it showed

0.2 s after a quiet subject's best holder was killed, `hearsay freshest` exited with 0 on three of four machines.

## Cause

As in [freshest-reliable-after-best-holder-dies](freshest-reliable-after-best-holder-dies.md).

## Fix

See [the rule of proof](../../rules/a-lesser-winner-needs-proof.md). The test failed before the fix. The script and its control hold now.
