# A stand-in whose disk was replaced counts as caught up while its versions have only two copies; with those two down, `fetch` vouches for an older version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), core
- Promises: S4, S5
- Test: `LostCopies.AStandInIsOwedWhatTheReturningKeeperStillLacks` in tests/sim/lost_copies_test.cpp
- Cost: While workers publish, catching up takes about a second longer

## How it showed

A stand-in's disk was replaced while the keeper was coming back over a slow link. With the other two down, fetches gave older versions as sure.

## Cause

Nobody owed a machine that was no longer in the placement. And the keeper's receipt for an older version passed for a copy.

## Fix

It is owed whatever lacks three copies of what was the newest version when it asked. See [the rule](../../rules/receipts-can-become-untrue.md). The test failed before the fix and passes now, and the script and its control hold.
