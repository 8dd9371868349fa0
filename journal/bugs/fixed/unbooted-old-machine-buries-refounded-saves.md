# An old machine that has not booted buries the saves of a fleet that was founded again

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), of the fixes of the record and of saved state
- Promises: S1, S2
- Test: `AMachineThatHasNotBootedBuriesNoSave` in tests/sim/refounding_test.cpp
- Cost: see the rule

## How it showed

As [old-disk-buries-refounded-fleets-saves](old-disk-buries-refounded-fleets-saves.md), but the old machine was only cut off, or its agent stopped. Its run folder lived, so it served without a witness. Two seconds after it linked, and before any recovery, sure fetches gave its old version. With the stopped agent that version reached the set, and outlasted the recovery: 6 of 6. If the machine had booted, the new version stood: 3 of 3. It is older than that fix.

## Cause

`find_outranked` guards only the taking of a record. Machines of two foundings link and serve meanwhile. The old machine's roll has the worker in a later stay, so `Placement::home_of` asks it first, and its stamp is the higher. A restarted agent also takes the version from the mailbox as unsaved.

## Fix

[Two foundings share only the record](../../rules/foundings-share-only-the-record.md). The test failed without the fix, and the finder's script holds with it.
