# A retired witness is "safe to stop" before slow disks have stored its unseating, so after a power loss the fleet waits for it

- Rank: 3
- State: open
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R19, R23, S15
- Test: none in the project's suite
- Cost: none

## How it showed, and its cause

**Takes** A rare combination: syncs of 1.5 s, and a power loss of all just after the yes.

**Promise** R19 and R23: it says no while "a retired machine has copies or a seat". S15: no operator is needed "if all return".

**Seen** After the yes and the boot, no save in 15 s: 2 of 2 runs. The control (quick disks): 0 of 1.

**Cause** (read) `SetUpkeep::report` allows the others a fixed `store_gap` (`seated_until_`). journal/bugs/unseated-witness-still-needed.md is thus fixed only for quick disks.

## Fix

None was tried, and the finder's script still shows it. To try: say yes only once the entry after the unseating is decided.
