# After a recovery, a successor's save fails with `io` for pages that are not lost

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `ScatteredLog.TakesItsHeirsCommit` in tests/sim/recovered_logs_test.cpp
- Cost: none

## How it showed

After `fleet recover`, a moved worker read its whole log, and its first save failed with `io`: "no machine has some pages". Opening it again worked.

## The cause

That of [saved-log-called-lost-after-recovery](saved-log-called-lost-after-recovery.md). For a worker's own head the hint is its own machine, so nobody else was asked.

## The fix

The same.
