# `unheard_for` is too long after a message that expired in its receiver's queue

- Rank: 3
- State: fixed
- Found by: the simulator, seed 100519087 of 05039e0
- Promises: L3
- Test: `Grounds.AMessageThatExpiresInItsQueueIsDatedByItsDeparture`
- Cost: none

## How it showed

A worker's own agent dated its last news 46 ms before the message left. With a long `event_resolution` it can be 0.7 s.

## Cause

A busy machine can give a message's fate before the status that says that it was accepted. The sender's agent then took it for one that never arrived, and learnt of the news only from a holder's claim.

## Fix

The answer about fates has the accepted mark too, and that is now taken first.
