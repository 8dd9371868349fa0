# Urgent messages to 383 paused workers stop their sender's urgent messages to and from all healthy ones

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), links and large fleets
- Promises: I1
- Test: `CrowdedTrack.PausedPeersHoldUpNoOthersAndTheirPlacesAreGivenBack` in tests/sim/crowded_tracks_test.cpp
- Cost: see the rule

## How it showed

After an urgent message to each of 450 paused workers, none passed between their sender and healthy ones.

## Cause

Each unsettled message kept one of 384 places.

## Fix

The track grows, by [the rule](../../rules/places-for-contacts.md).
