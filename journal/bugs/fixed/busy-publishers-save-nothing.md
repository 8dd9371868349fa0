# When a machine's workers publish faster than its store drains, nothing is saved anywhere, for as long as that lasts

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), state
- Promises: S11, S16
- Test: `ThreeCrowded.EveryPublisherSavesThoughAllOutrunTheDisks` in tests/sim/full_stores_test.cpp
- Cost: none

## How it showed

Of 72 workers that published 64 KiB ten times a second, over 60 saved nothing for 10 s.

## Cause

A machine's own versions could fill its store, and refilled it in order of id after each sync, so it took no copies.

## Fix

Each kind has half, given out in turn. The script now saves 2,800 versions where it saved 68. See [the rule](../../rules/room-to-finish-saves.md). The test failed before the fix and passes now, and the script and its control hold.
