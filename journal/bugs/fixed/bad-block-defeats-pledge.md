# With two machines down, one unreadable block keeps a rebooted machine from ever catching up, though an empty disk would

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: S27
- Test: `LostCopies.APledgeCoversABlockThatCannotBeReadAsItDoesAWholeDisk` in tests/sim/lost_copies_test.cpp
- Cost: none

## How it showed

With two machines down, a third rebooted with one unreadable block, and never caught up.

## Cause

It counted itself as away, and a pledge never names its maker.

## Fix

A pledge covers its maker's whole disk, and so that block. The first form of this fix took the empty pledge of a machine that had made none for such a cover, and so gave up the last copy. Seed 27300206 of a sweep with read errors showed that, and `ReadErrors.OnTheLastCopyAreNotMadeUpForByTwoEmptyDisks` tests it. That seed also showed that failing scrubs could put off the next read of the scan for ever. The test failed before the fix and passes now, and the script and its control hold.
