# A neighbour's wall clock that was set right long ago makes a machine count a pause that never was

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: K2, M9
- Test: `Machines/HiddenPause.AWallClockThatWasSetRightLongAgoShowsNone`
- Cost: none, since slow-neighbour-hides-pause

## How it showed

A neighbour had booted an hour slow and been set right. After its next boot this machine made up an hour, and dropped messages with 30 minutes to live.

## Cause

[The fix for early outages](early-outage-hides-pause.md) takes a gain of a neighbour's wall clock for a pause. It measured that from the old boot's greeting, which often comes before a time server has set the clock.
The same fix widened the simulator's excuse for made-up pauses, which by a reviewer's reading covers this bug. It has been [narrowed since](wall-clock-ahead-looks-like-pause.md).

## Fix

While a neighbour is heard, the gain is measured from the later of its wall clock at the greeting and this machine's own now. Asking only whether it was behind this one at the greeting would miss a fleet that boots slow together. That guess [hid pauses](slow-neighbour-hides-pause.md), and neighbours now tell of each step instead.
