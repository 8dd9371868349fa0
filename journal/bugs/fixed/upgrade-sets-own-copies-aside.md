# If another fleet was the last to run in the folders under 0.3.0, the upgrade moves this fleet's copies aside, and `fetch` says `empty`

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the last fixes
- Promises: S4, S24
- Test: `test_copies_beside_another_fleets_record_are_still_their_own_fleets` in tests/cli/test_released_state.py
- Cost: each start reads the copies that other fleets have left in the folder

## How it showed

Under 0.3.0 one fleet saved a version and stopped. A second, with the same `state_dir` and machine names, ran for a moment and published nothing. After the upgrade, the first one's `fetch` said `empty` in 3 of 3 runs. Its version was in `fleet-<the second's id>/copies`.

## Cause

[The fix for a second fleet](second-fleet-frees-saved-state.md) takes the incarnation record's word for whose the copies are. 0.3.0 overwrites that record and leaves `copies`.

## Fix

Each block names its fleet. A starting agent moves its own fleet's blocks out of every `fleet-<id>/copies`: it appends them to its file, syncs, and then blanks them there.

The first idea was to look whose blocks the file has before moving it. That has no answer for a file with the blocks of two fleets, and would not bring back what 0.4.0 has already moved.
