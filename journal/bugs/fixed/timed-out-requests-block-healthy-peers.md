# Once requests to 383 absent workers have timed out, a worker can neither ask nor be asked by any healthy one

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), links and large fleets
- Promises: I1, M2
- Test: `FullTrack.RowsThatAreOwedKeepNoPlacesAndOutlastTheAgent` in tests/sim/crowded_tracks_test.cpp
- Cost: a bit of the folded marks

## How it showed

After requests to 450 absent workers had timed out, no urgent message passed between their sender and any healthy worker.

## Cause

Each expired message left a debt of a row, and a contact with a debt never folded.

## Fix

The debt folds with the contact, by [the rule](../../rules/places-for-contacts.md).
