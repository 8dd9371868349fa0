# After a TCP stall in one direction, the other end dated its peer seconds too early, and fresh messages expired on arrival

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), history
- Promises: M36, L3, L10
- Test: `PassingTrouble.FramesThatAreLateOneWayExpireNothingThatGoesTheOther` in tests/sim/passing_trouble_test.cpp
- Cost: none

## How it showed

One direction of a link stalled for 2.3 s, passed one frame, and stalled again. 170 of 975 messages that went the other way, with 1.5 s to live, failed within 10 ms, and reliable answers listed their sender as silent.

## Cause

A link bounds the difference of two clocks by the quickest frame of the last two seconds. When all of those were late, the bound that its peer was told grew by the whole delay, and the peer placed every instant that much earlier.

## Fix

The end that places an instant also uses what all earlier frames still prove. `HiddenPauses` keeps that already, widened by drift, and across links and restarts. It allows for a pause too short to notice, so on a calm link nothing changes.
Keeping the old bound at the end that measures was not done: that bound also tells a queue from a path that has become longer, and must forget.
The test uses a delay that grows to 0.7 s, which needs no gap between frames, and so is wider than the script. It failed before the fix. The script failed before, and holds now.
