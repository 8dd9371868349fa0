# With urgent messages to about 300 workers, `delivered` and `not_delivered` become `unknown` after 2 s unread

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: M3, M6
- Test: `CrowdedTrack.UnreadOutcomesStayAsTheyAre` in tests/sim/crowded_tracks_test.cpp
- Cost: see the rule

## How it showed

Of 638 urgent messages to 319 workers, 478 became `unknown` after 2 s unread.

## Cause

Contacts with unread failures folded once three quarters of 384 places were in use.

## Fix

The track grows, and blurs only while a channel waits for a place, by [the rule](../../rules/places-for-contacts.md).
