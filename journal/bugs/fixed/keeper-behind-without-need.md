# After machines fail in a large fleet, a keeper can be marked `behind` for just over a second without need

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: S34
- Test: `CrowdedKeepers.ARecountThatWaitsForALostMachineLeavesNoKeeperBehind` in tests/sim/crowded_keepers_test.cpp
- Cost: none

## How it showed

`feed age`, in about one seed in 5,000, such as 71001022. It is like [known bug 18](../../known-at-0.3.0.md).

## Cause

A recount was taking a healthy machine's feed again, and no change of it had been missed. But the feed's age was renewed only when a page came, and the first ask waited for a second behind asks to machines that had just lost power.

## Fix

While a retake lacks no change, each bulletin renews the age too. It does not while a page has overtaken the bulletins, since the changes in those are then not applied, and a key that the page left to a later one is stale. The earlier code renewed the age then too. That was found by reading. `ScriptedPeerInRetake.BulletinsThatAPageHasOvertakenDoNotRenewAFeedsAge` fails without that guard.
