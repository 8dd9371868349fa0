# Long waits for room drop out of `health`, or are put down to the window

- Rank: 3
- State: fixed
- Found by: the simulator's tests
- Promises: none
- Test: `WaitsAtASmallQueue` in tests/sim/waits_test.cpp
- Cost: none

## How it showed

Both tests failed once unrelated changes had shifted the timing. One found no slow channel while messages waited over 10 s, and the other blamed the window.

## Cause

A full list of samples merged two neighbours at random, so old samples grew exponentially rare, and none was read for ten seconds. And a tick that fell between a grant of one letter and its use saw a channel with room.

## Fix

The two lightest neighbours are merged. A small grant counts as a lack of room for as long as more waits than it covers.
