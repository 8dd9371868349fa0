# Segments take 16 hops for 4 in a calm fleet

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: none
- Test: `Probation.EndsThoughANewLinkStaysSlowerThanTheOthers`
- Cost: none

## How it showed

`unreliable` in seed 930008469 on 0127566e, since a repair of keepers was 2 s behind. The small pages were blamed at first. But each took 0.3 s, and had done so for nine seconds.

## Cause

A new link stayed on probation for as long as it was poor, and one that answers more slowly than its neighbours is poor for good. It was the only way out of a zone, so each step aside led back to it, until the segment had used up its detours.

## Fix

Probation ends 4 s after the link came up, as a session's resumption does. The link is then still avoided wherever another way ties.

The fix changes the seed's run, so only the test shows it. It has not been measured on real machines.
