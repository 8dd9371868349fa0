# Once the way to a machine has grown longer, a reliable `silent(1s)` lists running workers for the round trip alone

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: L10, K2
- Test: `Distance.ADetourGetsNoRunningWorkerListed` and `Distance.NorDoesALinkThatHasGrownLonger` in tests/sim/distance_test.cpp
- Cost: a watch tells of a far worker's silence later, by the round trip

## How it showed

After a cut, two machines reached each other through a far site, 880 ms there and back. Over 40% of the reliable answers listed a running worker as `machine_unheard`.

## Cause

The fix of [long-round-trip-lists-workers](long-round-trip-lists-workers.md) goes by the promptest bulletin of a machine's whole boot.

## Fix

Each bulletin says how long its own way was: see [the rule](../../rules/distance-is-no-silence.md). The same mistake made a watch tell of far workers going silent and coming back, and missed a link that grew longer without breaking.
Both tests failed before the fix. The script went from 355 wrong answers to none, and its control holds.
