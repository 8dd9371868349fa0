# A fail-over waits for commits that were never saved to cross a narrow link

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `UnsavedCommit.BehindANarrowLinkHoldsUpNoReaderOrHeir` in tests/sim/last_commits_test.cpp
- Cost: a reader or heir goes by the saved commit once a later one has been on a single machine for a second

## How it showed

A writer's link fell to 1 Mbit/s for 15 s before a forced move. A minute later the successor had not saved.

## The cause

Lookups and changes of set insisted on the newest head, and each page that crawled in counted as progress.

## The fix

[A commit that was never saved stands in nobody's way](../../rules/an-unsaved-commit-holds-up-nobody.md).
