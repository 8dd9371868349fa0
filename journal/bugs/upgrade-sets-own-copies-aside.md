# If another fleet was the last to run in the folders under 0.3.0, the upgrade moves this fleet's copies aside, and `fetch` says `empty`

- Rank: 1
- State: open
- Found by: an independent tester (a model), the last fixes
- Promises: S4, S24
- Test: `tests/bugs/upgrade-sets-own-copies-aside.sh`, with `OLD_PREFIX` an install of 0.3.0
- Cost: none

## How it showed

Under 0.3.0 one fleet saved a version and stopped. A second, with the same `state_dir` and machine names, ran for a moment and published nothing. After the upgrade, the first one's `fetch` said `empty` in 3 of 3 runs. Its version was in `fleet-<the second's id>/copies`.

## Cause

[The fix for a second fleet](second-fleet-frees-saved-state.md) takes the incarnation record's word for whose the copies are. 0.3.0 overwrites that record and leaves `copies`.

## Fix

None was tried: it was found too late to test one. Before `copies` is moved, the agent should look whose blocks it has.

The fix that caused it stays, since its bug was worse: there the second fleet overwrote the copies, and here they are only moved. The upgrade steps say to start the fleet once under 0.3.0 first.
