# For 2 s after a worker's death, a worker that asks with one other excluded is reliably given a stale holder

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: K2, K16, K21, K24
- Test: `ReliableHolders.ARecentEventIsNoProofOnceItsSubjectHasEnded` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

For 2 s after a subject died, an asker who excluded one other was reliably given event 3, while a worker on its own machine knew event 5.

## Cause

The first version of the proof took any event under 2 s old as good enough, and did not look at the rows.

## Fix

The rows come first, and age is proof only while the subject runs. See [the rule of proof](../../rules/a-lesser-winner-needs-proof.md). The test failed before the fix, and the script holds now.
