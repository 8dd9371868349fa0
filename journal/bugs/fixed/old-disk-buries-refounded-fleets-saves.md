# An old disk that returns to a fleet that was founded again buries that fleet's saves, if a worker had moved since the backup

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: S1, S2
- Test: `ADiskThatCouldBuryALaterSaveStaysOut` in tests/record/recoveries_test.cpp
- Cost: such a machine exits with 8, and saved state waits until it has an empty state folder or is written off

## How it showed, and its cause

**Takes** The documented restore after a disaster, with one machine (no witness) switched off at the time. A worker moved there (`join`) after the backup. The machine boots later, and the operator runs `fleet recover` on the new fleet, as the log and operations.md ("If a fleet was founded again and an old disk returns") tell them to.

**Seen** `a` is restored and saves `new`. After m5 returns and the recovery, every fetch gives `before the loss` with exit code 0: 3 of 3 (a file's worker too). Without the move: `new`, 2 of 2. If m5 was written off first: `new`, 1 of 1.

**Cause** (read) The saved file has `moves` = 0, so the new fleet's stamps rank below the overruled history's, which has `moves` = 1. `begin_lineage` scatters every set over all machines, m5 among them, and the reading takes the highest stamp. `Salvage::restore_stay` also repeats the old founding's move, though `old_.origin != recovered_.origin`, so m5 becomes the home and answers first. The same should happen after a plain recovery that lacked both a move and the machine moved to.

## Fix

[A lost stay outranks no later save](../../rules/a-lost-stay-outranks-no-later-save.md). The disk no longer follows the new founding, and its agent says what to do. Nothing on it is deleted. The finder's script holds.

It left [a disk that has lost `record` but kept `copies`](old-disk-without-record-buries-saves.md).

The fix [left the worker unable to open](old-disk-leaves-worker-unable-to-open.md), and missed [a machine that has not booted](unbooted-old-machine-buries-refounded-saves.md).
