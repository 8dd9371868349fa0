# A recount of keepers holds up the repair of a missed bulletin, so healthy keepers are marked `behind`

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: S34
- Test: `CrowdedKeepers.ARecountGivesWayToTheRepairOfAMissedChange` in tests/sim/crowded_keepers_test.cpp
- Cost: none

## How it showed

`feed age`, in scarce seed 98 on b699e63: a keeper on a healthy machine was 1.19 s behind. It was never released.

## Cause

A recount had just begun to take that machine's feed again from version 0, when a paused relay lost one bulletin. The gap could then be filled only by paging through the whole log, which took a second with pages of 32 bytes, and the feed's age stood still meanwhile. This is what [the earlier fix](../../rules/whoever-drops-a-claim-asks-again.md) left: it renews the age only while no change is missed.

## Fix

When a gap opens during a retake, the retake is put aside. The gap is repaired from where the feed was whole, and the retake then goes on from the page that it had reached.

The staged test came later, and fails with the fix taken out.
