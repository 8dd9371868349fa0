# A machine that missed the upgrade from 0.2 writes off every retired machine when it returns: `fetch` turns from out of reach to `empty`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), leads
- Promises: S5, S9, U15
- Test: `DiskFormat.AnIncarnationRecordOfFormatOneOpensWhole` in tests/formats/disk_test.cpp
- Cost: Machines that were retired under 0.2 need a `write-off`, unless its run folders are imported

## How it showed

A machine that had missed the upgrade came back, and `fetch` turned from `out_of_reach` to `empty`.

## Cause

Its record of format 1 accounted for every machine that is retired today, and surveys spread that.

## Fix

Such a record accounts for nothing. See [the rule](../../rules/never-started-needs-proof.md). The test had asserted the old reading, and now asserts the opposite. The script failed before, and it and its control hold now.
