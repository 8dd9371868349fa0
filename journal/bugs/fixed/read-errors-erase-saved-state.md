# Read errors that pass erase saved state, if one member also had a later, unsaved version

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), saved state
- Promises: S1, S2, S13
- Test: `UnsavedAndUnreadable.AVersionStaysUntilTheSavedOneIsSyncedInItsPlace`
- Cost: none

## How it showed

After some seconds of read errors on two disks, 10 of 12 saved states were surely `empty`, and no disk had them.

## Cause

To make room for the saved version, `Intake` dropped an unreadable later one, and went on vouching. If its pull then failed, the member was whole and empty, which the next change took as proof.

## Fix

The saved version may now take the later one's place in the index, and the later one's blocks stay until it is synced. [A copy goes only on evidence](../../rules/a-copy-goes-on-evidence.md).

The tester's script needs a race, and also held once without the fix. The test does not.
