# A close with a request open hid a predecessor's urgent message

- Rank: 1
- State: fixed
- Found by: the simulator
- Promises: M2
- Test: `Urgent.ClosingWithARequestOpenHidesNoFailureOfAPredecessor` in tests/sim/urgent_test.cpp
- Cost: none

## How it showed

A worker sent an urgent message and crashed. Its successor sent a request to the same peer, and closed before either had an outcome. Nobody was ever told of the message. No release had this.

## Cause

`close` marks its requests as reported, since a successor could not tell them from messages. The mark covers all that came earlier on the channel.

## Fix

It gives the channel up as it does any other, which first reports the earlier messages as `unknown`.
