# If a joined machine recovers alone and then boots, the whole fleet saves nothing, though every machine is back

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was the record
- Promises: S15
- Test: `Recoveries.OfAJoinerAloneGoOnAfterItsBootOnceTheOthersAreBack` in tests/record/recoveries_test.cpp
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: `fleet recover` on a joined machine that hears nobody, and its reboot before the others return.

**Promise** S15: no operator is needed if all return. The manual asks for a recovery after a boot only of a joinable fleet of one or two.

**Seen** All five run, at the same entry, and nothing saves in 50 s: 3 of 3. It passes without the reboot (the control), and if m4 is a machine of the fleet file.

**Cause** (read, in part) The record has one witness, and `Keeper::referees` adds only the file's `first_listed`, which on a joined machine evidently gives no three. So `awaits_recovery` holds for good, however many machines of the record are level with it.

## Fix

In a joinable fleet, the record's lowest machines in service make up the three disks that must agree. The finder's script holds. The test was not run without the fix.
