# A rewrite that was never saved hides the incarnation before it

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `RewrittenLog.ThatWasNeverSavedHidesNothingThatItsSuccessorWentOnFrom` in tests/sim/log_histories_test.cpp
- Cost: none

## How it showed

A cut-off incarnation rewrote its log, and its successor went on from the saved commit before. Once the old machine had handed the rewrite on, a read of that commit's incarnation was surely empty.

## The cause

It came with the fix of [returning-disk-revives-old-commit](returning-disk-revives-old-commit.md), which took any trimmed head as evidence, and was in no release.

## The fix

A machine tells of a rewrite only if its newest head goes on from it, or may (`Store::has_rewritten`). One that has the rewrite and not yet the later head still hides the commit while it is asked.
