# A watch never says `closed` for an optional worker that closes while it is flagged silent

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), knowledge
- Promises: L15, L17
- Test: `PresenceOfAWorker.AWatchSeesAnOptionalOneCloseWhileItIsFlagged` and `AWatchFollowsTheMarkOfOneThatHasClosed` in tests/sim/presence_test.cpp
- Cost: 16 bytes for each worker id in an agent

## How it showed

An optional worker closed while its agent was restarting. The watch's last word stayed `went_silent`, though `silent` no longer listed it.

## Cause

One flag stood for both silent and excused, and a change was recorded only when the flag moved. `fleet mark` had the same gap.

## Fix

[A watch is the difference between two answers of `silent`](../../rules/watch-is-a-difference.md). Both tests failed before the fix, and the script now holds.
