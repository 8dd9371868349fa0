# On a busy disk with syncs of over a second, a commit is never saved and hides the saved one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SlowSyncs.OfOverASecondLetABusyDisksCommitBeSaved` in tests/sim/last_commits_test.cpp
- Cost: that of hung-disk-spins-agent

## How it showed

With syncs of 1.5 s and one busy log, nobody could read another log of that machine after its next commit.

## The cause

Queued reads were failed a second into each sync, so none ever had its turn.

## The fix

That of [hung-disk-spins-agent](hung-disk-spins-agent.md). Readers also [pass over](../../rules/an-unsaved-commit-holds-up-nobody.md) such a commit.
