# While workers keep starting and publishing, a machine that has booted never catches up

- Rank: 2
- State: fixed
- Found by: the model that was fixing saved state, from a script whose set-up failed
- Promises: S27, U5
- Test: `ShortLives.AMachineCatchesUpThoughSomeFirstVersionIsAlwaysOnItsWay` in tests/sim/full_stores_test.cpp
- Cost: A copy carries an age

## How it showed

The set-up of [large-copies-file-restart](large-copies-file-restart.md) failed about one time in five, as it had on 0.3.0. Workers had started and published without a pause since the fleet began. Three machines had not caught up after 8 s, and once a fifth stopped, they never could.

## Cause

A machine was owed every version that belonged on it and was not there yet. Where workers keep starting, some first version is always on its way.

## Fix

It is not owed an incarnation whose first version came after it asked, for 3 s. Each copy carries that version's age, since a keeper that is being refilled would take an old one for new. See [the rule](../../rules/receipts-can-become-untrue.md). The test failed before the fix and passes now. It has no script of its own.
