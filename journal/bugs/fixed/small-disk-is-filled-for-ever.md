# A small disk is filled with a log and emptied again for ever, which stops its own workers' saves

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `SmallDisks.CopyNothingOfALogThatDoesNotFit` in tests/sim/log_disks_test.cpp
- Cost: none

## How it showed

A machine copied a log that did not fit, again and again, and its own worker's saves stopped for seconds.

## The cause

That of [two-small-disks-stop-saves](two-small-disks-stop-saves.md).

## The fix

The same.
