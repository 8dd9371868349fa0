# A message that never expires was dropped if its receiver was paused as it took it, and the next one expired

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M8, M36
- Test: `PassingTrouble.AReaderPausedAsItTakesAMessageKeepsItThoughTheNextExpires` in tests/sim/passing_trouble_test.cpp
- Cost: none

## How it showed

On a channel with mixed lifetimes, about one pause of the receiver in seven failed a message that had no expiry.

## Cause

A sweep began at `inbox_taken`, past the letter that the worker had taken and not yet judged. That letter did not block its channel, so the void mark moved over it to the expired one behind.

## Fix

A sweep begins at `inbox_read`, unless the ring was withdrawn. The simulator's calls are single steps, so the test moves `inbox_taken` by hand. The test failed before the fix. The script failed before, and holds now: none in 60 pauses.
