# After its agent was paused, a fresh message's `waited` includes the whole pause

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M24
- Test: `PausedTurns.AMessageSentDuringThePauseHasNotWaitedForAllOfIt` in tests/sim/paused_turns_test.cpp
- Cost: a message that is sent over 2 ms into a turn waits for the next

## How it showed

A message that took 6 ms said 306, after its agent had been paused for 300.

## Cause

The pause fell inside a turn, which went on to date a local letter by the time that it had read before the send. Messages from other machines are dated after they are read.

## Fix

A turn leaves such a message to the next, but only once, so a garbled time holds nothing up. Dating the letter by its sender's word would have let one worker end another's drain early.

The simulator pauses agents only between turns. The test gives the message a later time instead.
