# A retired witness is "safe to stop" before slow disks have stored its unseating, so after a power loss the fleet waits for it

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R19, R23, S15
- Test: `RetiredWitness.IsNotMissedAfterItsYesHoweverSlowTheOtherDisksAre`
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: syncs of 1.5 s, and a power loss of all just after the yes.

**Promise** R19 and R23: it says no while "a retired machine has copies or a seat". S15: no operator is needed "if all return".

**Seen** After the yes and the boot, no save in 15 s: 2 of 2 runs. The control (quick disks): 0 of 1.

**Cause** (read) `SetUpkeep::report` allows the others a fixed `store_gap` (`seated_until_`). journal/bugs/fixed/unseated-witness-still-needed.md is thus fixed only for quick disks.

## Fix

It says yes only once an entry follows the last change of seats. Most of the new witnesses have then synced that change. This replaces the guess of 200 ms.
