# Machines that are retired during the upgrade from 0.2 are not waited for: `fetch` says `empty` for saved state

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), operator
- Promises: S5, S9, U16
- Test: `DiskFormat.AnIncarnationRecordOfFormatOneOpensWhole` in tests/formats/disk_test.cpp
- Cost: Machines that were retired under 0.2 need a `write-off`, unless its run folders are imported

## How it showed

Machines were retired between the import of 0.2's state and the first start. The rest said `empty` until they started.

## Cause

A record of format 1 stood for "every machine that is retired now has no copies", though the import had just given them some.

## Fix

Such a record accounts for nothing. See [the rule](../../rules/never-started-needs-proof.md). The test had asserted the old reading, and now asserts the opposite. The script failed before, and it and its control hold now.
