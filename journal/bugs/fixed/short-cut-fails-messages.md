# A cut that ended within `delivery_timeout` still failed messages, because nobody dialled for up to 1.3 s

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M15
- Test: `Channels.ACutThatEndsJustWithinTheTimeoutFailsNothing` in tests/sim/queue_trouble_test.cpp
- Cost: up to twelve more dials to a neighbour that is lost

## How it showed

With a timeout of 3 s, cuts of 2.5 to 2.7 s ended messages as `unknown`.

## Cause

Dials were repeated quickly only for a second after the last route. Then they waited for the kernel's repeats, and for pauses.

## Fix

They are also repeated every 100 ms and four round trips for the last 1.2 s before messages would time out. Doing so for the whole timeout could keep a link that has become slow from ever opening. The test failed before the fix. The script failed before, and holds now.
