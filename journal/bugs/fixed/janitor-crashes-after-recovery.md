# The lowest witness crashes after it takes up a recovered record that lacks an absent worker

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: R21
- Test: `WatchedAbsenceOfThree.OfAWorkerThatARecoveryLacksIsForgotten`
- Cost: none

## How it showed

The agent ended with signal 11 at the janitor's next step. No release had this.

## Cause

It came with the table of absentees, which was pruned only by walking the record's workers. A record can lose one.

## Fix

An absentee is forgotten once the record lacks its owner. The test was not seen to fail without that.
