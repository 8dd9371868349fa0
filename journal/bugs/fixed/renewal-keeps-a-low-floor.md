# A reliable answer that leaves workers out lacks a holder which never had a place

- Rank: 3
- State: fixed
- Found by: the simulator
- Promises: K2
- Test: `Canvassing.ASubscriberLearnsOfAFloorThatAHolderWithNoPlaceRaised`
- Cost: none

## How it showed

`wrong holder` in seed 900002458 on 0127566e. It was never released.

## Cause

A holding that got no place raised the clerk's floor, but counted as no change. The canvass then found the same floor, and subscribers renewed their lower one.

## Fix

A floor that rises is a change.
