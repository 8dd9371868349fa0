# A machine that missed a rest of ids stays unheard for 2.5 s after it has caught up

- Rank: 3
- State: fixed
- Found by: the simulator, with `--churn` and seed 91000335 on ed01f921
- Promises: R15
- Test: `EndsOnceItsMachineHasTheRestOfIdsThatItMissed` in tests/sim/watched_absence_test.cpp
- Cost: none

## How it showed, and its cause

`removed: t8 was away for only 0.138 s`. Its machine had been back from a cut for two seconds, and had stored every entry of the record since, yet nobody heard it.

A peer that lacks a rest of ids gets an estranged link, which carries only the record. That link ended with a change to the list of machines, or after 2.5 s, and not when its cause had gone. While both ends had such a link, neither dialled another.

## Fix

The end that was behind closes the link once it has the entry that it lacked, and the next greeting opens one. The test failed without that.

Closing estranged links at every change of the record would be shorter, but the end that is ahead would then [break off a far machine's snapshot](far-machine-never-returns-after-cut.md) again and again.

The first two tests passed without the fix. A dial that arrived a moment after the catching up opened an ordinary link, so the test now has both ends dial before either is answered.
