# A log that does not fit on its preferred keeper is copied there for ever

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SmallDisks.CopyNothingOfALogThatDoesNotFit` in tests/sim/log_disks_test.cpp
- Cost: none

## How it showed

A preferred keeper pulled an idle log until its disk was full, dropped it and began again, at a GiB a minute.

## The cause

That of [two-small-disks-stop-saves](two-small-disks-stop-saves.md).

## The fix

The same.
