# After a crash loop, `readers` of the long incarnation reliably names an earlier reader, if the last one had a backlog

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: K2, K18, K26, B8
- Test: `KeptIncarnations.AReaderThatCatchesUpWithACrashLoopIsTheLongOnesLast` in tests/sim/kept_incarnations_test.cpp
- Cost: none

## How it showed

A receiver caught up with the messages of four incarnations at once, and was never named as the last reader of the first.

## Cause

A contact keeps three readings, and those were the last three.

## Fix

The oldest stays if it is of the incarnation that the standings keep, by [lasting lives](../../rules/lasting-lives.md). The test failed before the fix. The script and its control hold now.
