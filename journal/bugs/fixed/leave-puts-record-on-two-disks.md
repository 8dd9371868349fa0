# A fleet that shrinks to three while one disk is full has its record on two disks, so losing those two deletes saved state from the third

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was disks and power loss
- Promises: S1
- Test: `AWitnessStaysUntilThreeOthersHaveSynced` in tests/record/stalls_test.cpp
- Cost: a `leave` waits for a full disk among the three that stay

## How it showed, and its cause

**Takes** A rare combination: one full disk of four, a `leave`, and then a power loss of all in which the other two disks are lost.

**Promise** S1: it "survives the loss of any two disks, a power loss of all, and any change that `fleet check --after` and `--safe-to-stop` allow". A confirmed join is lost too.

**Seen** `--safe-to-stop` says yes, `leave` exits with 0, and a fetch shows three copies. Afterwards the fleet waits for the machine that left. After the advised write-off and `fleet recover` the worker is unknown, resumes from a sure `empty`, and no disk keeps a version: 3 of 3 runs. With no full disk: 0 of 1. With the full disk and no `leave` (`STAY=1`): 0 of 1.

**Cause** (read; it predicted the run, and both controls agree) Only receipts wait for `RecordFile::safe_entry`, and only in a fleet that has three machines at the time. With four, the leaver was the entry's third disk. `Intake::pursue`, `Seats::can_spare` and `Leaving::next_step` never ask whether the three that stay have synced the record. After the recovery `Store::drop_unclaimed` deletes the last copy.

## Fix

[Quorums go by votes](../../rules/quorums-go-by-votes.md). A seat is given up only in an entry that three of those that stay have promised, and a promise syncs the record. The test failed without the fix, and the finder's script holds with it.
