# After two restarts of its subject, a reliable `freshest` is empty although a running holder is on record

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K2, K16, K26, B8
- Test: `ReliableHolders.APlainQuestionFallsBackThroughEveryIncarnation` in tests/sim/reliable_holders_test.cpp
- Cost: none

## How it showed

After two restarts whose successors reached only the coordinator, a plain `freshest` reliably named nobody, though a running holder of the first was on record.

## Cause

`Judge::answer` fell back from the newest incarnation to the second, and never to the third.

## Fix

It goes on through all three. The test failed before the fix. The script and its control hold now. With one more restart it could then [skip one that was dropped](forgotten-incarnation-reliably-skipped.md).
