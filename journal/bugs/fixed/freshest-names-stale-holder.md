# A reliable `freshest` names a stale holder for good, when a worker asks with one other excluded

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K2, K16, K17, B8
- Test: `ReliableHolders.TheAskerCountsAsExcluded` in tests/sim/reliable_holders_test.cpp
- Cost: with two or more left out, an answer may wait for fresh rows

## How it showed

Three workers on the subject's machine knew event 5. One asked and excluded another, and was reliably given event 3, for good.

## Cause

Two of a table's four places were saved for other machines, so the third best had none. The search of the matrix that makes up for that counted only `exclude`, and not the asker.

## Fix

By [the rule of proof](../../rules/a-lesser-winner-needs-proof.md), a winner in a saved place must be proven by the rows. The test failed before the fix. The script and its control hold now.
