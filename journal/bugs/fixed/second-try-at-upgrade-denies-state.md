# After a first try at the upgrade and a return to 0.4.0, the second try denies and deletes state that 0.4.0 saved meanwhile

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the operator's tools
- Promises: V1, S1, S2
- Test: `test_releases_that_know_of_no_record_refuse_the_folder` in tests/cli/test_record_past.py
- Cost: no way back to 0.4.0 on the same folders

## How it showed, and its cause

**Takes** A rare combination: the new agents run once; the operator goes back, which 0.4.0 allows while no block of format 2 was written, and the changelog does not forbid; a worker is added and saves; in the later upgrade its machine is late or has a new disk.

**Promise** V1: "state folders stay, with their saved state". S1 and S2.

**Seen** `fetch a` exits with 1, and no machine keeps a copy: 2 of 2. With m6 only late, it also exited with 1, and the other two copies went (1 run). The control gives the state.

**Cause** (read) 0.4.0 ignores the file `record`, and the next 0.5 agent trusts it, so no set is scattered again (`load_fleet_record` in src/protocol/node.cpp, `FoundFleet`). The new worker gets term 0, and `Dropping` frees its copies. Versions that 0.4.0 saved off a recorded set, as after a move, should be missed likewise.

## Fix

[An upgrade asks the disks](../../rules/an-upgrade-asks-the-disks.md). `incarnations` has format 3, which 0.4.0 refuses. The test failed without the fix, and the finder's script holds with it.
