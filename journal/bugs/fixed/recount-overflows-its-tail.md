# A recount that waits for its turn marks healthy keepers `behind`

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: S34
- Test: `CrowdedKeepers.ARecountLeavesNoKeeperBehindThoughItsFeedIsBusy`
- Cost: none

## How it showed

`feed age` in seeds 880000249, 930004551 and 930009374 on 0127566e, all with over 30 machines and pages of 32 bytes.

## Cause

While a feed is taken again, its age is renewed only if every change since is kept in a tail of 2 KB. A retake waited seconds for its turn to ask, recaps filled the tail, and the age then stood still until the last page.

## Fix

A retake keeps no tail until it has asked, and starts a new one if that overflows after a page has come. A recap with nothing new is not kept.

Starting a new tail only on overflow was tried first. It could then be nearly full at the first ask, and two of the seeds failed later.
