# Wiped stand-ins count as caught up while the last copy cannot be read; with its machine down, `fetch` vouches for an older version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: S4
- Test: `LostCopies.StandInsAreOwedAVersionWhoseLastCopyCannotBeRead` in tests/sim/lost_copies_test.cpp
- Cost: While no copy of some version can be read, no machine that boots catches up

## How it showed

Two stand-ins got empty disks while the third copy could not be read. They counted as caught up, and with the third machine down, fetches gave the old version as sure.

## Cause

The fix of [wiped-stand-in-counts-as-caught-up](wiped-stand-in-counts-as-caught-up.md) let such a version off, so that one bad copy could not hold up every machine.

## Fix

It is owed like any other. See [the rule](../../rules/receipts-can-become-untrue.md). The test failed before the fix and passes now, and the script and its control hold.
