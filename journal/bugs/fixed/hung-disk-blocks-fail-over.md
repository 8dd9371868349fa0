# A disk that hangs while a commit is being copied blocks a forced fail-over

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `UnsavedCommit.OnAHungDiskHoldsUpNoReaderOrHeir` in tests/sim/last_commits_test.cpp
- Cost: a reader or heir goes by the saved commit once a later one has been on a single machine for a second

## How it showed

A writer's disk hung while the others copied a commit. After `--force`, nobody could read the log or save, until the sick agent was killed.

## The cause

A head in memory counted as available, whether or not its pages could be read. So every reader got it, and every change of set made it a goal.

## The fix

A head is not available while its pages cannot be read, and a machine whose logs hang counts as failing. [A commit that was never saved stands in nobody's way](../../rules/an-unsaved-commit-holds-up-nobody.md).
