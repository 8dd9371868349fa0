# An old machine's unsaved first version buries the saves of a fleet that was founded again

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), who tried [the fix for two foundings](../../rules/foundings-share-only-the-record.md)
- Promises: S1, S2
- Test: `ADiskStaysOutThoughItsOwnRecordShowsNoSave` in tests/record/recoveries_test.cpp
- Cost: an old disk stays out if any worker had moved further in its fleet, even one that never published

## How it showed, and its cause

The worker had published at its new home when no set could be recorded. That disk followed the recovery, and its version replaced the new save: 5 of 5. It is [the same guess](blackout-blinds-refounding-guard.md) on the other side. We had seen it while fixing that one, and kept it as too rare.

## Fix

The guard looks at no set in either record. The test failed without that. The finder's script then ends with 99, since no fetch is sure while the machine stays out. With the manual's next step added, which empties it, the script holds.
