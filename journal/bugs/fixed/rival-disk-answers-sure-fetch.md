# A disk from before the fleet was founded again answers the new fleet's fetches, as sure

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `AMemberThatBootsWithItsOldDiskBuriesNoSave` in tests/sim/refounding_test.cpp
- Cost: see the rule

## How it showed, and its cause

A worker had moved after the backup, and one member of its set in the new fleet booted with its old disk. From the moment that it linked, sure fetches on the healthy machines gave the old fleet's version: 7 of 7. If the worker's home agent restarted before `fleet recover`, that version stayed the newest for good: 2 of 2.

The old agent answered questions about state with copies of the same owner and of higher `moves`. The guard acted only when it took the new record.

## Fix

[Two foundings share only the record](../../rules/foundings-share-only-the-record.md). The test failed without the fix, and the finder's script holds with it.
