# A crashed sender's urgent messages reach only 383 receivers; the rest wait with no outcome

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M12, U8
- Test: `FullTrack.TheMessagesOfADeadSenderAllArrive` and `CrowdedTrack.TheMessagesOfASenderThatMakesNoCallsAllArrive` in tests/sim/crowded_tracks_test.cpp
- Cost: see the rule

## How it showed

A worker sent 459 others an urgent message and died. Only 383 got it.

## Cause

A place came free only after a call of the running worker.

## Fix

The track grows, and the agent frees places alone once no process has the mailbox, by [the rule](../../rules/places-for-contacts.md). Where the bounds have no room, a sender that runs and makes no calls still holds its later messages up until its next.
