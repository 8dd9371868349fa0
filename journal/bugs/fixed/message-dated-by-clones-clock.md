# A message from a cloned machine is dated by the clone's clock

- Rank: 3
- State: fixed
- Found by: the simulator, seed 880000303 of 9ecfb1d3
- Promises: none
- Test: `NewerClone.ItsClockDoesNotDateTheOriginalsMessages`
- Cost: `waited` is unknown for the original's messages once its clone has been heard

## How it showed

A message took 6.8 s, and its `waited` was 0.4 ms. Its expiry would have been placed as wrongly.

## Cause

The receiver's agent woke from a pause, and read the clone's rolls before the original's segment. Rolls raise the machine's epoch in the link states, and leave its session as it is. A message's times were placed by the clock of that epoch.

## Fix

They are placed by the epoch of their session. If that clock is no longer kept, `waited` is unknown, and a message that can expire is turned away.
