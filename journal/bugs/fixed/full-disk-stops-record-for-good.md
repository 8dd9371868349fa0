# With one witness of five dead, two disks that are full for a minute stop joins, saves and sure fetches for good, though they are freed and nothing boots

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: R2, S12, S5
- Test: `DisksThatWorkAgainVoteAgain` in tests/record/stalls_test.cpp
- Cost: one more kind of change

## How it showed, and its cause

**Takes** Ordinary faults together. By reading, with three or four machines one dead and one full disk suffice.

**Promise** R2: "A change needs most witnesses, or all once most have booted together". S12: a full disk is "used within 5 s of mending". S5.

**Seen** 15 s after both disks were freed, four sound witnesses hear each other, yet a join, a save and a sure fetch fail. `record_can_change` is 1, and the save names no obstacle: 2 of 2 runs. The control (freed after 45 s): 0 of 1.

**Cause** (read; it predicted the run, and `record_life_admitted` is 0 on just those two) After `witness_absence`, `RecordFile::disk` is 0, so `Keeper::next_chore` calls `begin_new_life` before it knows that the new life can be admitted. Two of five are then named, and `are_enough` needs all. A hung or failing disk should do the same, and the sets of such a machine stop saving too (S14).

## Fix

A failing disk is reported by `ReportDisk`, which keeps the life, since the machine has forgotten nothing. Its votes count again as soon as it can sync them. The test failed without the fix, and the finder's script holds with it.
